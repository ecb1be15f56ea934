import re,sys,statistics as s
U={'s':1e3,'ms':1,'µs':1e-3,'ns':1e-6}
st='begun logged declared gathered planned fetched lent borrowed returned answered'.split()
R=[]
for l in open(sys.argv[1],errors='ignore'):
    if 'Trace {' not in l: continue
    r={k:float(v)*U[u] for k,v,u in re.findall(r'(\w+): Some\(([\d.]+)(s|ms|µs|ns)\)',l)}
    r['n']=int(re.search(r'all_events: (\d+)',l)[1]); r['g']=int(re.search(r'largest_group: (\d+)',l)[1])
    if r['n']>0:R.append(r)
S=int(sys.argv[2])+3;t0=R[0]['begun']
for w in range(2):
    X=[r for r in R if w*S+3.5<=(r['begun']-t0)/1000<w*S+S-.5]
    if len(X)>20: print(f" ep/s {len(X)/(S-4):.0f} n {s.mean(r['n'] for r in X):.0f}",*[f"{k[:3]} {s.median(v):.1f}/{sorted(v)[int(len(v)*.97)]:.0f}" for k in st[1:] if k!='gathered' and (v:=[r[k]-r['begun'] for r in X if k in r])])
