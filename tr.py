"""Runs the benchmark with the trace, and sorts the requests by the phase of the switches."""
import subprocess as sp,sys,os,time,glob,collections,shutil
T='/dev/shm/trace';shutil.rmtree(T,ignore_errors=True);os.makedirs(T)
p=sp.Popen(sys.argv[1:],stdout=sp.PIPE,stderr=sp.STDOUT,text=True,env={**os.environ,'X_TRACE':T})
W=[];last=[]
for l in p.stdout:
  f=l.split()
  if not l.startswith('|'): last=(last+[l])[-6:]
  if len(f)>3 and f[2]!='s': f[1:1]=[str(int(os.environ['D'])/(2 if f[0]=='quiet' else 1)-.3),'s']
  if len(f)>3 and '|' in l and f[0].startswith(('main','quiet','stalled','calm','loud')):
    if not f[0].startswith('loud'): W.append((f[0],time.time()*1e3-float(f[1])*1e3,time.time()*1e3))
    print(' '.join(f[:17]).replace(' 0 0 0 0',''))
if p.wait(): print(''.join(last))
D=[collections.defaultdict(list) for w in W]
for n in glob.glob(T+'/*'):
  for l in open(n):
    if l[-1]!='\n': continue
    f=l.split();t=int(f[0])
    for w,d in zip(W,D):
      if w[1]<t<w[2]: d[f[1]+('c' if 'courier' in n else '')].append([int(x) for x in f[2:]]+[t//2000%4]);break
def q(v): v=sorted(v); return f'{len(v)}:'+'/'.join(str(v[int(len(v)*x)]) for x in(.5,.99,.999)) if v else ''
n=0
for w,d in zip(W,D):
  if w[0]=='quiet':
    n+=1
    if n%2: print('quiet',' '.join(f'{k} {q([x[0] for x in d[k]])}' for k in('Get','Getc','Confirm','Turn')),'R4k',q([x[0] for x in d['R'] if x[2]==4096]),'busy',q([x[1] for x in d['R'] if x[2]==4096]))
    continue
  print(w[0])
  for ph in range(4):
    r=sorted(x for x in d['R'] if x[-1]==ph);s=r[int(.998*len(r)):];N=max(len(r),1);m=max(len(s),1)
    print(f" {ph} R {q([x[0] for x in r])} >5ms {sum(x[0]>5000 for x in r)/N:.4f} hedged {sum(x[3]>1 for x in r)/N:.4f} gets {sum(x[-1]==ph for x in d['Get']+d['Getc'])/N:.2f} slow: busy {sum(x[1] for x in s)//m} big {sum(x[2]>65536 for x in s)/m:.2f} h {sum(x[3]>1 for x in s)/m:.2f} W {q([x[0] for x in d['W'] if x[-1]==ph])}")
