"""Times scheduling and pacing variants in consecutive windows of one long drain."""
import sys,os,subprocess,time,array,shutil,collections,re,ctypes,struct,signal
binary,scenario,*variants=sys.argv[1:]
T='/dev/shm/zltrace'; shutil.rmtree(T,ignore_errors=True); os.mkdir(T)
KN='R S nosplit nozero noidx pipe lazy gap nomaint k9 k10 k11 k12'.split()
def knobs(v):
    open('/dev/shm/zlk','w').write(' '.join(str(v.get(k,0)) for k in KN)); os.rename('/dev/shm/zlk','/dev/shm/zlknobs')
knobs({'R':5,'S':256})
p=subprocess.Popen([binary,'bench',scenario],env=dict(os.environ,ZL_TRACE=T),stderr=subprocess.PIPE,stdout=subprocess.DEVNULL,text=True)
libc=ctypes.CDLL(None)
def load(f): b=open(f'{T}/{f}','rb').read(); return array.array('Q',b[:len(b)//16*16])
def tasks():
    for pid in [str(p.pid)]+os.listdir(T):
        for t in os.listdir(f'/proc/{pid}/task'):
            try: n=open(f'/proc/{pid}/task/{t}/comm').read().strip()[:4]
            except OSError: continue
            yield pid,t,('Lex' if n=='exec' and pid in leaders else n)
def snap():
    d=collections.defaultdict(lambda:[0,0,0])
    for pid,t,n in tasks():
        try:
            for i,v in enumerate(open(f'/proc/{pid}/task/{t}/schedstat').read().split()): d[n][i]+=int(v)
        except OSError: pass
    return time.time(),d,list(map(int,open('/proc/stat').readline().split()[1:9]))
N=os.cpu_count()
def apply(v):
    knobs(v)
    for pid,t,n in tasks():
        hog=n in('mirr','main','prea','call','exec','gate','wan','rela'); bg=n in('mirr','main','prea','call')
        pol=5 if (v.get('idle') and bg or v.get('idle')==2 and n=='exec') else 0
        sl=v.get('long',0)*1000 if hog else v.get('short',0)
        if n=='Lex': sl=v.get('lex',0)
        a=v.get('aff',0); cpus=range(N-a,N) if a and hog else range(N-a) if a and v.get('excl') else range(N)
        if n=='Lex' and v.get('pin'): cpus=[sorted(leaders).index(pid)]
        elif v.get('pin'): cpus=[c for c in cpus if c>=3]
        try:
            libc.syscall(314,int(t),struct.pack('IIQiIQQQ',48,pol,0,os.getpriority(0,int(t)),0,sl*1000,0,0),0); os.sched_setaffinity(int(t),cpus)
        except OSError: pass
for l in p.stderr:
    if '[drain]' in l: break
else: sys.exit(l)
leaders={f for f in os.listdir(T) if any(v&255==2 for v in load(f)[-4001::2])}
time.sleep(4.5); W=[]; base={}
for text in variants:
    v=dict(base,**{k:int(x or 1) for k,_,x in (a.partition('=') for a in text.lstrip('+').split(','))})
    if text[0]=='+': base=v
    apply(v); time.sleep(.25); a=snap(); time.sleep(v.get('t',15)/10); W.append((text,v,a,snap()))
time.sleep(.3); tr=[load(f) for f in os.listdir(T)]; p.send_signal(signal.SIGINT); p.communicate()
import bisect
print('rate blk all50/90/99 | p50/99 sync com exq exe | busy steal')
for text,v,a,b in W:
    dt=b[0]-a[0]; st=collections.defaultdict(list)
    for t in tr:
        ts=t[::2]; i,j=bisect.bisect(ts,a[0]*1e6),bisect.bisect(ts,b[0]*1e6)
        for x in t[2*i+1:2*j:2]: st[x&255].append(x>>8)
    for x in st.values(): x.sort()
    q=lambda k,*ps:'/'.join(('%.1f'%(st[k][len(st[k])*p//100]/1e3)).lstrip('0') for p in ps) if st[k] else '-'
    c=[y-x for x,y in zip(a[2],b[2])]
    print(text,'%d %d'%(sum(st[6])/3e4/dt,len(st[6])/3/dt),q(5,50,90,99),'|',*(q(k,50,99) for k in(0,2,3,4)),'|%.0f %.1f'%((sum(c)-c[3]-c[4]-c[7])/100/dt,c[7]/100/dt))
    if v.get('v'):
        rows=sorted((([y-x for x,y in zip(a[1][k],w)],k) for k,w in b[1].items()),reverse=True)
        print(' ',*('%s %.1f+%.1f'%(k,w[0]/dt/1e9,w[1]/dt/1e9) for w,k in rows if w[0]/dt>2e8))
