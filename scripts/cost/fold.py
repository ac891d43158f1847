"""fold.py DIR TRANSFERS_PER_REGION [role/thread [min_ns]]: ns per transfer as a call tree."""
import sys,subprocess,json,re,collections,pickle,os
d=sys.argv[1]; n=float(sys.argv[2]); ids=json.load(open(d+'/pids'))
def short(s):
    s=re.sub(r'::h[0-9a-f]{16}|\.llvm\.\d+|zledger_|core::|alloc::|std::','',s)
    m=re.match(r'<(.*?) as (.*)>::(\w+)',s)
    if m: s=re.sub(r'<.*','',m[1]).split('::')[-1]+'::'+m[3]
    while re.search(r'<[^<>]*>',s[1:]): s=s[0]+re.sub(r'<[^<>]*>','',s[1:])
    return '::'.join([x for x in s.strip('<').replace('>','').split('::') if x][-2:])
if not os.path.exists(d+'/folded'):
    text=subprocess.run(['perf','script','-i',d+'/perf.data','-F','comm,pid,period,ip,sym','--no-inline'],capture_output=True,text=True).stdout
    S=collections.Counter(); cache={}
    for rec in text.split('\n\n'):
        L=rec.strip('\n').split('\n'); h=L[0].split()
        if len(h)<3: continue
        st=[]
        for l in reversed(L[1:]):
            s=l.strip().partition(' ')[2]
            if s not in cache: cache[s]=short(s) if s else '?'
            st.append(cache[s])
        S[int(h[-2]),' '.join(h[:-2]),tuple(st)]+=int(h[-1])
    pickle.dump(S,open(d+'/folded','wb'))
S=pickle.load(open(d+'/folded','rb'))
leaders={p for p,c,_ in S if c=='packer'}
role=lambda p:'L' if p in leaders else 'F' if p in ids['replicas'] else 'B' if p==ids['bench'] else 'O'
cnt={'L':len(leaders),'F':len(ids['replicas'])-len(leaders),'B':len(leaders),'O':len(leaders)}
T=collections.defaultdict(collections.Counter)
for (p,c,st),v in S.items(): T[role(p)+'/'+re.sub(r'[-/:\d]+$','',c)][st]+=v/n/cnt[role(p)]
if len(sys.argv)==3:
    for r in 'FLBO':
        x=sorted(((sum(v.values()),k[2:]) for k,v in T.items() if k[0]==r and 'swapper' not in k),reverse=True)
        print(r,round(sum(a for a,_ in x)),' '.join('%s %d'%(k,a) for a,k in x if a>=3))
    sys.exit()
lim=float(sys.argv[4]) if len(sys.argv)>4 else 5
def tree(items,depth,ind,prefix=''):
    G=collections.defaultdict(list)
    for st,v in items:
        if len(st)>depth: G[st[depth]].append((st,v))
    tot=sum(v for _,v in items)
    for s,k,it in sorted(((sum(v for _,v in it),k,it) for k,it in G.items()),key=lambda x:-x[0]):
        if s<lim: continue
        dd=depth; names=[k]
        while True:
            C=collections.Counter()
            for st,v in it:
                if len(st)>dd+1: C[st[dd+1]]+=v
            if C and C.most_common(1)[0][1]>.93*s: k=C.most_common(1)[0][0]; it=[x for x in it if len(x[0])>dd+1 and x[0][dd+1]==k]; dd+=1; names.append(k)
            else: break
        print(' '*ind+'%d %s'%(s,'>'.join(names if len(names)<3 else [names[0],'',names[-1]])))
        tree(it,dd+1,ind+1)
for key in sys.argv[3].split(','):
    if os.environ.get('FLAT'):
        C=collections.Counter()
        for st,v in T[key].items(): C[st[-1] if st else '?']+=v
        print(key+':',' '.join('%s %d;'%(k,v) for k,v in C.most_common() if v>=lim))
    else: print('==',key); tree(list(T[key].items()),0,0)
