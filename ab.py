#!/usr/bin/env python3
"""ab.py DIR LAB MIB ROUNDS ROWS NAME=BINARY[,ENV=V...]...: variants take turns on one lived-in cluster."""
import subprocess as sp,sys,os,json,glob,re,time,collections,shutil
D,LAB,MIB,ROUNDS,ROWS=sys.argv[1:6];MIB=int(MIB)
V=[]
for a in sys.argv[6:]:
  n,r=a.split('=',1);b,*e=r.split(',');V.append((n,b,dict(x.split('=') for x in e)))
def dev(v,*a): return sp.run([v[1],'dev','--dir',D,*a],env={**os.environ,**v[2]},capture_output=True,text=True,check=True).stdout
def load(s,passes=0):
  r=sp.run([LAB,'nbd-load','--dir',D,'--volume-size',f'{MIB}M','--passes',str(passes),'--no-read-back','--json','--warm-up','0','--threads','8']+s.split(),capture_output=True,text=True)
  if r.returncode: print(r.stderr[-600:]); raise SystemExit(1)
  def find(x):
    if isinstance(x,dict):
      if 'iops' in x: yield x
      else:
        for y in x.values(): yield from find(y)
    elif isinstance(x,list):
      for y in x: yield from find(y)
  return list(find(json.loads(r.stdout)))[-1]
def cpu(P):
  c=collections.Counter()
  for k,p in P:
    for t in glob.glob(f'/proc/{p}/task/*'):
      try: f=open(t+'/schedstat').read().split();n='s' if k=='server' else open(t+'/comm').read()[:2];c[n]+=int(f[0]);c[n+'#']+=int(f[2])*1e3
      except OSError: pass
  return c
R={'r16':'--pattern randread --depth 8 --duration 2','r1':'--volumes 1 --pattern randread --depth 64 --duration 2','rq':'--volumes 1 --pattern randread --depth 16 --duration 1','lr':'--volumes 1 --pattern randread --depth 1 --duration 1','lw':'--volumes 1 --pattern randwrite --depth 1 --duration 1','w16':'--pattern randwrite --depth 8 --duration 2','w1':'--volumes 1 --pattern randwrite --depth 64 --duration 2','main':'--rate 5000 --duration 5','prov':'--pattern provider --rate 2500 --duration 5','R16':'--pattern read --size 1M --depth 2 --duration 2'}
shutil.rmtree(D,ignore_errors=True)
dev(V[0],'up','--servers','6','--size','1M','--detach');dev(V[0],'down')
n=MIB*16<<20
for f in glob.glob(D+'/config/server-*.toml'): open(f,'a').write(f'\n[store]\ncache_bytes = {max(n//256,6000000)}\ncapacity_bytes = {max((n//4+n//32)*100//84,400<<20)}\n')
O=collections.defaultdict(list)
try:
  dev(V[0],'up','--detach');load(f'--pattern overwrite --depth 32 --duration {max(1,MIB//20)}',1);dev(V[0],'down')
  for i in range(int(ROUNDS)):
    for v in V:
      dev(v,'up','--detach')
      P=re.findall(r'^(server|gateway)-\d+\s+(\d+)',dev(v,'ps'),re.M)
      load('--pattern randread --depth 8 --duration 1')
      for row in ROWS.split(','):
        if os.environ.get('PERF'): pf=sp.Popen(['perf','record','-q','-g','-F','8000','-p',P[-1][1],'-o',f'/dev/shm/host/{row}-{v[0]}.data'])
        a=cpu(P);m=load(R[row]);c=cpu(P)-a;N=m['iops']*m['seconds']*1e3
        if os.environ.get('PERF'): pf.send_signal(2);pf.wait()
        O[row,v[0]].append((m['iops']/1e3 if row not in('main','prov','lr','lw') else m['write' if row=='lw' else 'read']['p50_us'],c['wo']/N,c['co']/N,(c['ke']+c['se'])/N,c['s']/N,m['read']['p999_us']/1e3)+(tuple(c[x+'#']/N for x in('wo','co','ke','s')) if os.environ.get('SW') else ()))
      dev(v,'down')
finally:
  dev(V[0],'down');shutil.rmtree(D)
  print('row variant: rate|p50; worker; courier; keeper; servers us; read p99.9')
  for row in ROWS.split(','):
    for v in V:
      cols=list(zip(*O[row,v[0]]))
      print(row,v[0],' | '.join(' '.join(f'{x:.1f}' if x<100 else f'{x:.0f}' for x in c) if max(c)>.3 else '-' for c in cols))
