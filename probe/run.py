import sys,os,subprocess,time,json,array,shutil,collections,re
binary,scenario=sys.argv[1:3]; env=dict(os.environ,**dict(a.split('=') for a in sys.argv[3:]))
open('/dev/shm/zlknobs','w').write('0 '*9+env.get('F','0'))
T='/dev/shm/zltrace'; shutil.rmtree(T,ignore_errors=True); os.mkdir(T); env['ZL_TRACE']=T
p=subprocess.Popen([binary,'bench',scenario,'--report',T+'.json'],env=env,stderr=subprocess.PIPE,stdout=subprocess.DEVNULL,text=True)
def snap():
    d=collections.defaultdict(lambda:[0,0,0])
    for pid in [str(p.pid)]+os.listdir(T):
        try:
            for t in os.listdir(f'/proc/{pid}/task'):
                n=open(f'/proc/{pid}/task/{t}/comm').read().strip(); n=re.sub(r'[-\d]+$','',n)[:5]
                n=('B' if pid==str(p.pid) else '')+n
                for i,v in enumerate(open(f'/proc/{pid}/task/{t}/schedstat').read().split()): d[n][i]+=int(v)
        except OSError: pass
    k=[l.split() for l in open('/proc/diskstats') if ' vda ' in l][0]
    return time.time(),d,(int(k[7]),int(k[9])/2048),list(map(int,open('/proc/stat').readline().split()[1:9]))
import threading
S=[]
def sample():
    while 1:
        k=[l.split() for l in open('/proc/diskstats') if ' vda ' in l][0]; S.append((time.time(),int(k[5])/2048,int(k[9])/2048,int(k[16])/2048,sum(map(int,open('/proc/stat').readline().split()[1:4]))/100)); time.sleep(1)
threading.Thread(target=sample,daemon=True).start()
log=open('/dev/shm/zllog','w');ph={};cur=None;tail=[];perf=None
for l in p.stderr:
    tail.append(l); log.write(l); log.flush()
    if not l.startswith('['): continue
    s=None
    if cur: s=snap(); ph[cur].append(s); cur=None
    m=re.search(r'\[(baseline|drain|after|peak)\]',l)
    if m:
        cur=m[1]
        if cur=='drain': time.sleep(1.5)
        ph[cur]=[snap()]
        if cur==env.get('PERF'): perf=subprocess.Popen(env['PERFCMD'],shell=True)
    if l.split('] ')[1].startswith('Stopping the load'): time.sleep(.6); tr=[array.array('Q',(lambda b:b[:len(b)//16*16])(open(f'{T}/{f}','rb').read())) for f in os.listdir(T)]
p.wait()
try: r=json.load(open(T+'.json')); os.remove(T+'.json'); tr
except Exception: print(''.join(tail)[-1500:]); sys.exit()
print(' '.join(sys.argv[3:]),'drain %.1f viol %d err %s rss %.2f rst %.1f ckpt %.1f'%(r['drain_seconds'],len(r['violations']),str(r['errors'])[:200],r['peak_replica_rss_bytes']/2**30,r['restart_seconds'],r['checkpoint_covering_backlog_seconds']))
for n,x in r['phases'].items():
    g=x['regions'].values(); f=lambda k,m='%.1f':'/'.join(m%v[k] for v in g)
    print(n[:4],'p50',f('local_p50_ms'),'p99',f('local_p99_ms'),'w5 %.1f sd %.1f tps %d'%tuple(max(v[k] for v in g) for k in('worst_5s_p99_ratio','send_delay_p99_ms','transfers_per_second')))
for n,(a,b) in ((n,x) for n,x in ph.items() if len(x)==2):
    dt=b[0]-a[0]; st=collections.defaultdict(list); lo,hi=a[0]*1e6,b[0]*1e6
    for t in tr:
        for w,v in zip(t[::2],t[1::2]):
            if lo<w<hi: st[v&255].append(v>>8)
    o=[]
    for k,name in enumerate('sync que com exq exe all wgt x7 x8 x9'.split()):
        v=sorted(st[k])
        if v:o.append('%s %.2f/%.1f'%(name,v[len(v)//2]/1e3,v[len(v)*99//100]/1e3))
    c=[y-x for x,y in zip(a[3],b[3])]
    print('#'+n[:4],*o,'blk %d io %d %dMB busy %.1f steal %.1f'%(len(st[6])/dt,(b[2][0]-a[2][0])/dt,(b[2][1]-a[2][1])/dt,(sum(c)-c[3]-c[4]-c[7])/100/dt,c[7]/100/dt))
    rows=sorted((([y-x for x,y in zip(a[1][k],v)],k) for k,v in b[1].items()),reverse=True)
    print(' ',*('%s %.1f+%.1f'%(k,v[0]/dt/1e9,v[1]/dt/1e9) for v,k in rows if v[0]/dt>1e8))
if 'drain' in ph:
    s=r['phases']['drain']['start_seconds'];e=s+r['phases']['drain']['seconds']+25;s-=16
    print('t',*(round(max(x['local_p99_ms'] for x in xs)) for xs in zip(*r['timeline'].values()) if s<xs[0]['seconds']<e))
print('stages',*(l[1:8].strip().split('.')[0] for l in tail if l[0]=='['))
print('disk %.1f wan %.1f'%(r['disk_bytes']/1e9,r['wan_bytes_per_transfer']),'x',*('%d/%d'%(v['cross_region_final_p50_ms'],v['cross_region_final_p99_ms']) for v in r['phases']['baseline']['regions'].values()),'proof',*('%.1f'%v['proof_p99_ms'] for x in r['phases'].values() for v in x['regions'].values() if v.get('proof_p99_ms')))

if env.get('D'):
    import bisect
    tt=[(t[::2],t) for t in tr]
    for a,b in zip(S,S[1:]):
        if not ph['drain'][0][0]-3<a[0]<ph['after'][1][0]: continue
        st=collections.defaultdict(list)
        for ts,t in tt:
            for x in t[2*bisect.bisect(ts,a[0]*1e6)+1:2*bisect.bisect(ts,b[0]*1e6):2]: st[x&255].append(x>>8)
        q=lambda k,p:sorted(st[k]or[0])[len(st[k])*p//100]/1e3
        print('w%4d all %.1f/%.1f/%4.1f sync %.1f com %.1f exq %.1f r%d w%d d%d cpu%d'%(sum(st[6])/3e4,q(5,50),q(5,90),q(5,99),q(0,99),q(2,99),q(3,99),*(y-x for x,y in zip(a[1:],b[1:]))))
