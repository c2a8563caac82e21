import os,sys
here=os.path.dirname(os.path.abspath(__file__)); sys.path[:0]=[here, here+'/../lab/reproducers']
from kit import *
k=float(os.environ.get('K',1)); T=float(os.environ.get('TT',1))
def q(c):
    v=json.loads(c.sh('volume','du','--json')); v=v if isinstance(v,list) else v['volumes']
    v=[y.get('usage',y)['reserved_bytes']>>20 for y in v]; return f"{v[0]},{v[1]},{v[7]},{v[-1]}"
def go(c,u,label,*a):
    b=snap(c); w0=m(c,6,'gateway_write_wait_seconds_total')
    r=subprocess.run(['stonework-lab','nbd-load',*u,'--no-read-back','--warm-up','0','--json',*map(str,a)],capture_output=True,text=True)
    e=snap(c); d={x:e[x]-b[x] for x in e}; w=max(d['w'],1)
    print(f"{time.time()-T0:.0f}s {label} {w/M:.0f}M disk {d['disk']/w:.2f} cp {d['copied']*4096/w:.2f} wait {m(c,6,'gateway_write_wait_seconds_total')-w0:.1f} logs {d['logs']:.0f} q {q(c)}", r.stderr[-200:] if r.returncode else '',flush=True)
if sys.argv[1]=='a':
    S=int(512*k)
    with Cluster(capacity=[int(S*16*M*2/6+(1-k)*60*M)]*6) as c:
        u=[c.volume(f"v{i:03}",f"{S}M") for i in range(16)]
        go(c,u,'fill','--pattern','randwrite','--size','64K','--depth',8,'--duration',16*T,'--passes',1)
        for i in range(3): go(c,u,'main','--pattern','mix','--rate',int(12000*k),'--duration',14*T,'--passes',0)
        for i in range(2): go(c,u,'prov','--pattern','provider','--rate',int(2500*k),'--duration',7*T,'--passes',0)
        for i in range(3): go(c,u[-1:],'one','--pattern','randwrite','--size','16K','--depth',64,'--duration',8*T,'--passes',0)
else:
    S=int(64*k)
    with Cluster(capacity=[int((S*2+9.6)*256*M/6)]*6) as c:
        u=[c.volume(f"v{i:03}",f"{S}M") for i in range(256)]
        go(c,u,'fill256','--pattern','randwrite','--size','64K','--depth',1,'--duration',20*T,'--passes',1)
        for i in range(3): go(c,u,'prov256','--pattern','provider','--rate',int(8000*k),'--duration',16*T,'--passes',0)
