import subprocess as sp,sys,os,time,glob,collections,shutil
T='/dev/shm/host/trace';shutil.rmtree(T,ignore_errors=True);os.makedirs(T)
p=sp.Popen(sys.argv[1:],stdout=sp.PIPE,stderr=sp.STDOUT,text=True,env={**os.environ,'X_TRACE':T})
W=[]
for l in p.stdout:
  f=l.split()
  if len(f)>3 and f[2]=='s' and '|' in l:
    if f[0] in('main','quiet'): W.append((f[0],time.time()*1e3-float(f[1])*1e3,time.time()*1e3)); print(' '.join(f[:15]))
D=[collections.defaultdict(list) for w in W]
for n in glob.glob(T+'/*'):
  for l in open(n):
    f=l.split()
    if l[-1]!='\n': continue
    t=int(f[0])
    for w,d in zip(W,D):
      if w[1]<t<w[2]: d[f[1]+('c' if 'courier' in n else '')].append([int(x) for x in f[2:]])
def q(v): v=sorted(v); return f'{len(v)}:'+'/'.join(str(v[int(len(v)*x)]) for x in(.5,.99,.999))
for i,(w,d) in enumerate(zip(W,D)):
  if w[0]=='quiet' and i%2==0: continue
  print(w[0],' '.join(f'{k} {q([x[0] for x in v])}' for k,v in sorted(d.items()) if w[0]=='main' or k in('Get','Confirm','Turn')))
  if w[0]=='main':
    for k in 'RW':
      v=sorted(d[k])
      for a,b in((.4,.6),(.99,.998),(.998,1)):
        s=v[int(a*len(v)):int(b*len(v))];n=len(s)
        print(f' {k}{a} lat {sum(x[0] for x in s)//n} busy {sum(x[1] for x in s)//n} >64K {sum(x[2]>65536 for x in s)/n:.2f} hedged {sum(x[3]>1 for x in s)/n:.2f}')
