#!/usr/bin/env python3
"""measure2.py SCENARIO SEED [after=S] [accounts=N] [baseline=S] [outage=S] [rejoin=1] [binary=PATH]: one run, with the pacers' traces."""
import sys,re,json,subprocess,time,os,threading,tempfile,glob,shutil
src,seed=sys.argv[1:3]; o=dict(a.split('=') for a in sys.argv[3:]); t=open(src).read()
if 'rejoin' not in o and 'label = "after"' in t:
    i=t.find('[[step]]',t.index('label = "after"')); t=t if i<0 else t[:i]
for k in('after','baseline','outage'):
    if k in o: t=re.sub(r'seconds = \d+\nlabel = "%s"'%k,'seconds = %s\nlabel = "%s"'%(o[k],k),t)
if 'accounts' in o: t=re.sub(r'account_count = [\d_]+','account_count = '+o['accounts'],t,1)
d=tempfile.mkdtemp(dir='/dev/shm'); open(d+'/s.toml','w').write(t); os.mkdir(d+'/t'); os.environ['TRACE_PACER']=d+'/t'
S=[]
def sample():
    while True:
        cpu=[list(map(int,l.split()[1:9])) for l in open('/proc/stat') if re.match(r'cpu\d',l)]; h=len(cpu)*5//8
        busy=lambda c:sum(sum(x[:3])+x[5]+x[6] for x in c)/100
        k=[l.split() for l in open('/proc/diskstats') if re.match(r'(vd[a-z]|nvme\dn\d|sd[a-z])$',l.split()[2])]
        S.append([time.time(),busy(cpu[:h]),busy(cpu[h:]),sum(x[7] for x in cpu)/10,*[sum(int(x[i]) for x in k)/1953 for i in(5,9,16)]]); time.sleep(.25)
threading.Thread(target=sample,daemon=True).start()
def host(a,b):
    x=[s for s in S if a<=s[0]<=b]; return [(p-q)/(x[-1][0]-x[0][0]) for p,q in zip(x[-1][1:],x[0][1:])] if len(x)>1 else [0]*6
cmd=[o.get('binary','target/release/zledger'),'bench',d+'/s.toml','--seed',seed,'--report',d+'/r.json',*os.environ.get('BENCH_ARGS','').split()]
p=subprocess.Popen(cmd,stdout=subprocess.DEVNULL,stderr=subprocess.PIPE,text=True); at={}; log=[]
for l in p.stderr:
    log.append(l); m=re.search(r'\[(\w+)\]$',l.strip())
    if l.startswith('[') and m: at[m[1]]=time.time()
p.wait()
if not os.path.exists(d+'/r.json'): print(''.join(log)[-1500:]); sys.exit(1)
r=json.load(open(d+'/r.json')); f=lambda x,n=1:'-' if x is None else f'{x:.{n}f}'; out=[]; P=lambda *a:out.append(' '.join(map(str,a)))
P(seed,*[k.split('_',1)[1]+'='+v for k,v in os.environ.items() if k.startswith(('PACER','LAB'))],'valid',r['valid'],'viol',len(r['violations']),str(r['errors'])[:80],'DRAIN',*[f(x['seconds'],2) for x in r['drains']])
for n,ph in sorted(r['phases'].items(),key=lambda x:x[1]['start_seconds']):
    R=list(ph['regions'].values()); j=lambda k,n=1:'/'.join(f(x.get(k),n) for x in R)
    P(n[:5],'p50',f(R[0].get('local_p50_ms')),'p99',j('local_p99_ms'),*([] if n=='baseline' else ['r',j('local_p99_ratio',2),'w',j('worst_5s_p99_ratio',2)]),'h','/'.join(f(v,0) for v in host(at.get(n,0),at.get(n,0)+ph['seconds'])))
try:
    q=lambda v,x=.99:sorted(v)[int(len(v)*x)]/1e3 if v else 0
    a=at['drain']; e=a+r['phases']['drain']['seconds']
    for name in glob.glob(d+'/t/*'):
        T=[json.loads(l) for l in open(name) if l.endswith('\n')]; D=[x for x in T if a<=x[0]<=e+.1]; B=[x for x in D if x[2]>5000]
        if not B: continue
        lat=lambda a,b:[v for x in T if a<=x[0]<b for v in x[5]]; n=B[0][3]; L=lat(B[0][0],B[-1][0])
        P('n',f(n/1e3,2),f(B[0][4]*100,2),'b',f(q(lat(at['baseline'],at['baseline']+r['phases']['baseline']['seconds'])),2),'d',f(q(L,.5)),f(q(L,.9)),f(q(L)),'%>1.8,2,2.2,2.5',*[f(100*sum(v>n*k for v in L)/len(L),2) for k in(1.8,2,2.2,2.5)],'t',f(B[0][0]-a,2),f(B[-1][0]-a,2))
        G=[[x for x in D if i<=x[0]-a<i+1] for i in range(min(16,int(e-a)+1))]
        P(' rate',*[f(sum(x[1] for x in g)/max(1,len(g))/1e5,0) for g in G],'got',*[f(sum(x[2] for x in g)/1e5,0) for g in G],'slow',*[sum(v>2*n for x in g for v in x[5]) for g in G])
    for n in('after','rejoin'):
        if n not in r['phases']: continue
        ph=r['phases'][n]; s=int(ph['start_seconds']); T=[[x for x in v if s<=x['seconds']<s+ph['seconds']] for v in r['timeline'].values()]
        M=[sorted(x['local_p99_ms'] or 0 for x in c)[len(c)//2] for c in zip(*T)]; k=max(1,(len(M)+19)//20); t0=at[n]-ph['start_seconds']+s
        H=[host(t0+i-.13,t0+i+k+.13) for i in range(0,len(M),k)]
        P(n[0],k,'p99',*[f(max(M[i:i+k]),0) for i in range(0,len(M),k)])
        for label,i,u in(('cpu',1,1),('st',2,1),('r',3,10),('w',4,10),('disc',5,10)): P(' '+label,*[f(h[i]/u,0) for h in H])
except Exception as x: P('ERR',repr(x))
print('\n'.join(out)[:1990]); shutil.rmtree(d)
