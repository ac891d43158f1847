"""trace.py DIR STEP_MS [links]: thousands of holds at each stage of a link."""
import sys,collections
R=collections.defaultdict(list)
for l in open(sys.argv[1]+'/trace'):
    w=list(map(int,l.split())); R[w[1],w[2]].append(w)
step=int(sys.argv[2])
def at(k,t): return ([w for w in R[k] if w[0]<=t] or R[k][:1])[-1]
end=max(v[-1][0] for v in R.values())
for link in (sys.argv[3].split(',') if len(sys.argv)>3 else ['%d%d'%k for k in sorted(R)]):
    s,d=int(link[0]),int(link[1]); a0,b0=R[s,d][0],R[d,s][0]
    rows=collections.defaultdict(list)
    for t in range(step,end,step):
        a,b=at((s,d),t),at((d,s),t); u=10000
        for k,v in dict(t=t//100,ses=a[3],able=(a[4]-a0[10])//u,sent=max(0,a[5]-b0[11])*256//u,recv=(b[6]-b0[11])*256//u,dec=(b[8]-b0[8])//u,orecv=(a[9]-a0[12])*256//u,res=(a[10]-a0[10])//u).items(): rows[k].append(v)
    print('link',link)
    for k,v in rows.items(): print(k.ljust(5),*('%3d'%x for x in v))
