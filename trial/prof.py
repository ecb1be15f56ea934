import sys,subprocess,collections as c,re
f=5e5/4/float(sys.argv[1]); least=int(sys.argv[2])
out=subprocess.run('perf script -i /tmp/trial/perf -F comm,ip,sym',shell=True,capture_output=True,text=True).stdout
T=c.defaultdict(c.Counter)
for l in out.splitlines():
    m=re.match(r'\s*(.*?)\s+([0-9a-f]{4,16}) (.*)',l)
    if m: T[m[1]][('K:' if m[2].startswith('ffff') else '')+re.sub(r'\b[a-z_0-9]+::(?!{)| as \S+>','',m[3])[:30]]+=1
print('all',round(sum(sum(v.values()) for v in T.values())*f))
for t,v in sorted(T.items(),key=lambda x:-sum(x[1].values())):
    n=sum(v.values())*f
    if n>15: print(f"= {t} {n:.0f} K {sum(x for k,x in v.items() if k.startswith('K:'))*f:.0f}:",', '.join(f"{x*f:.0f} {k}" for k,x in v.most_common(30) if x*f>=least))
