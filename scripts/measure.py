#!/usr/bin/env python3
"""measure.py SCENARIO SEED [after=S] [accounts=N] [baseline=S] [rejoin=1] [binary=PATH] [server=PATH]: one run, summarized in under 2,000 characters."""
import sys,re,json,subprocess,time,os,threading,tempfile
src,seed=sys.argv[1:3]; o=dict(a.split('=') for a in sys.argv[3:]); t=open(src).read()
if 'rejoin' not in o and 'label = "after"' in t:
    i=t.find('[[step]]',t.index('label = "after"')); t=t if i<0 else t[:i]
for k in('after','baseline','outage'):
    if k in o: t=re.sub(r'seconds = \d+\nlabel = "%s"'%k,'seconds = %s\nlabel = "%s"'%(o[k],k),t)
if 'accounts' in o: t=re.sub(r'account_count = [\d_]+','account_count = '+o['accounts'],t,1)
d=tempfile.mkdtemp(); open(d+'/s.toml','w').write(t)
def sample():
    cpu=[list(map(int,l.split()[1:9])) for l in open('/proc/stat') if re.match(r'cpu\d',l)]; h=len(cpu)//2
    busy=lambda c:sum(sum(x[:3])+x[5]+x[6] for x in c)/100
    k=[l.split() for l in open('/proc/diskstats') if re.match(r'(vd[a-z]|nvme\dn\d|sd[a-z])$',l.split()[2])]
    return [time.time(),busy(cpu[:h]),busy(cpu[h:]),sum(x[2]+x[5]+x[6] for x in cpu)/100,sum(int(x[5]) for x in k)/1953,sum(int(x[9]) for x in k)/1953,sum(int(x[7]) for x in k)/1000]
cmd=[o.get('binary','target/release/zledger'),'bench',d+'/s.toml','--seed',seed,'--report',d+'/r.json']+(['--server-binary',o['server']] if 'server' in o else [])
p=subprocess.Popen(cmd,stdout=subprocess.DEVNULL,stderr=subprocess.PIPE,text=True); host={}; cur=None; log=[]
for l in p.stderr:
    log.append(l)
    if l.startswith('['):
        s=sample()
        if cur and s[0]>cur[1][0]: host[cur[0]]=[(a-b)/(s[0]-cur[1][0]) for a,b in zip(s[1:],cur[1][1:])]
        m=re.search(r'\[(\w+)\]$',l.strip()); cur=(m[1],s) if m else None
p.wait()
if not os.path.exists(d+'/r.json'): print(''.join(log)[-1500:]); sys.exit(1)
r=json.load(open(d+'/r.json')); f=lambda x,n=1:'-' if x is None else f'{x:.{n}f}'
print('seed',seed,{k:v for k,v in os.environ.items() if k.startswith(('PACER','LAB'))} or '','valid',r['valid'],str(r['invalid_reasons'])[:100],'violations',len(r['violations']),'errors',str(r['errors'])[:150],'rss',f(r['peak_replica_rss_bytes']/2**30,2),'restart',f(r['restart_seconds']))
for x in r['drains']: print('DRAIN',f(x['seconds']),x['buffered_count'],' '.join(k[:6]+'='+f(v) for k,v in x['deferred_work'].items()))
for n,ph in sorted(r['phases'].items(),key=lambda x:x[1]['start_seconds']):
    R=list(ph['regions'].values()); j=lambda k,n=1:'/'.join(f(x.get(k),n) for x in R)
    print(n[:7],'p50',j('local_p50_ms'),'p99',j('local_p99_ms'),'r',j('local_p99_ratio',2),'w',j('worst_5s_p99_ratio',2),'send',f(max(x['send_delay_p99_ms'] or 0 for x in R)),'st',f(ph['steal_percent']),
      *(['refused',j('refusal_count',0)] if any(x['refusal_count'] for x in R) else []),*(['lo/hi/sys/rMB/wMB/kiops','/'.join(f(v,0) for v in host[n])] if n in host else []),
      *(['pacer','/'.join(f((x['pacer_rate'] or {'mean':0})['mean']/1e3,0) for x in R)] if n.startswith('drain') else []))
if r['drains'] and r['drains'][0].get('gross_cost'):
    for role in('leader','follower'):
        c=r['drains'][0]['gross_cost'][role]
        if c: print(role[0],f(c['cpu_ns'],0),'w',f(c['written_bytes'],0),'r',f(c['read_bytes'],0),' '.join(k[:4]+f(v['cpu_ns'],0) for k,v in sorted(c['threads'].items(),key=lambda x:-x[1]['cpu_ns'])[:7]))
ph=r['phases'].get('drain')
if ph:
    a=int(ph['start_seconds']); T=[[x for x in v if a<=x['seconds']<=a+ph['seconds']+3] for v in r['timeline'].values()]; step=max(1,len(T[0])//18)
    print('left/100k',*[sum(x['buffered_count'] or 0 for x in c)//100000 for c in zip(*T)][::step]); print('p99',*[f(max(x['local_p99_ms'] or 0 for x in c),0) for c in zip(*T)][::step])
