"""run.py NAME BINARY SCENARIO [perf]: runs a drain, records the replicas."""
import sys,subprocess,os,signal,time,shutil,json
from pathlib import Path
name,binary,scenario=sys.argv[1:4]; mode=sys.argv[4] if len(sys.argv)>4 else ''
out=Path(os.environ.get('OUT','/dev/shm/cost/out'))/name; shutil.rmtree(out,ignore_errors=True); out.mkdir(parents=True)
d=Path(os.environ.get('DATA','/var/tmp/cost'))/name; shutil.rmtree(d,ignore_errors=True)
p=subprocess.Popen([binary,'bench',scenario,'--dir',str(d),'--report',str(out/'report.json')],stdout=open(out/'stdout','w'),stderr=subprocess.PIPE,text=True)
perf=None; log=open(out/'stderr','w'); runs=0
def children(): return [int(x) for x in subprocess.run(['ps','-o','pid=','--ppid',str(p.pid)],capture_output=True,text=True).stdout.split()]
for line in p.stderr:
    log.write(line); log.flush()
    if line.rstrip().endswith(': heal'): heal=time.time()*1000
    if line.rstrip().endswith(': heal') and mode:
        pids=children(); json.dump({'bench':p.pid,'replicas':pids},open(out/'pids','w'))
        target=['-a'] if mode=='all' else ['-p',','.join(map(str,pids+[p.pid]))]
        perf=subprocess.Popen(['perf','record','-q','-g','-e','cpu-clock','-F',os.environ.get('HZ','2000'),'-N','-B','-o',str(out/'perf.data')]+target)
    if 'final at their source' in line and perf: perf.send_signal(signal.SIGINT); perf.wait()
    if 'Stopping the load' in line:
        with open(out/'trace','w') as f:
            for r in d.glob('replicas/*/server.log'):
                for l in open(r):
                    if l.startswith('ROUND ') and int(l.split()[1])>heal: print(r.parent.name,int(int(l.split()[1])-heal),*l.split()[2:],file=open(out/'rounds','a'))
                    if l.startswith('TRACE '):
                        w=l.split()
                        if int(w[1])>heal-300: print(int(int(w[1])-heal),*w[2:],file=f)
        if os.environ.get('KILL'): p.send_signal(signal.SIGINT)
p.wait(); subprocess.run(['du','-sh',str(d)]); shutil.rmtree(d,ignore_errors=True)
