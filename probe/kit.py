import os,sys,json,subprocess,time,urllib.request,re
sys.path.insert(0,'lab/reproducers')
from rig import *
def m(c,port,name):
    t=urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{c._address(port)}/metrics").read().decode()
    return sum(float(x) for x in re.findall(rf"(?m)^stonework_{name}\S* (\S+)$",t))
def snap(c):
    return dict(disk=sum(m(c,30+i,'server_disk_written_bytes_total') for i in range(6)),
      w=4096*(m(c,6,'gateway_blocks_total\{way="logged"')+m(c,6,'gateway_blocks_total\{way="direct"')),commits=m(c,6,'gateway_commits_total'),cl=m(c,6,'gateway_cleanings_total'),logs=m(c,6,'gateway_new_logs_total'),
      logged=m(c,6,'gateway_blocks_total\{way="logged"'),packed=m(c,6,'gateway_blocks_total\{way="packed"')+m(c,6,'gateway_blocks_total\{way="direct"'),waits=m(c,6,'gateway_write_waits_total\{lack="space"'),
      copied=m(c,6,'gateway_blocks_total\{way="copied"')+m(c,6,'gateway_copied_blocks_total'))
def du(c):
    v=json.loads(c.sh('volume','du','--json')); v=v if isinstance(v,list) else v['volumes']
    return ' '.join(f"{x['reserved_bytes']>>20}/{x['stored_bytes']>>20}" for x in [y.get('usage',y) for y in v])
def load(c,uris,*a,label=''):
    b=snap(c)
    r=subprocess.run(['stonework-lab','nbd-load',*uris,'--no-read-back','--threads','2','--warm-up','0',*map(str,a)],capture_output=True,text=True)
    if r.returncode: print(r.stdout[-800:],r.stderr[-800:])
    e=snap(c); d={k:e[k]-b[k] for k in e}; w=max(d['w'],1)
    est=(d['disk']-d['logged']*4096*2.05)/(6*68/256)/w-d['packed']*4096/w
    say(f"{label}: {w/M:.0f}MiB disk/byte {d['disk']/w:.2f} copies~{est:.2f} ={d['copied']*4096/w:.2f} commits {d['commits']:.0f} clean {d['cl']:.0f} logs {d['logs']:.0f} waits {d['waits']:.0f} | {du(c)}")
    return r.stdout
