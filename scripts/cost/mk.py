import sys,re
regions,replicas,accounts,backlog,live,outage=sys.argv[1:7]
s=open(sys.argv[7] if len(sys.argv)>7 else '/work/team/cost/scenarios/reference.toml').read()
s=s[:s.index('[[step]]')]
s=re.sub(r'\[expect\].*?\n\n','',s,flags=re.S)
if regions=='2':
    s=s.replace('["sg", "fra", "va"]','["sg", "va"]'); s=re.sub(r'\[\[link\]\]\nbetween = \[("sg", "fra"|"fra", "va")\].*?\n\n','',s,flags=re.S)
s=s.replace('replica_count = 7','replica_count = '+replicas).replace('18_000_000',accounts).replace('transfers_per_second = 3000','transfers_per_second = '+live)
if live=='0': s=re.sub(r'(transfers_per_second|local_reads_per_second|remote_reads_per_second).*\n','',s)
def step(a,**k): return '[[step]]\naction = "%s"\n'%a+''.join('%s = %s\n'%i for i in k.items())+'\n'
print(s+step('run',seconds=3)+step('run',seconds=outage,label='"baseline"')+step('cut')+step('backlog',transfers=backlog)+step('run',seconds=outage)+step('heal')+step('drain',label='"drain"')+step('run',seconds=1))
