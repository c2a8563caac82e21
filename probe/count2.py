#!/usr/bin/env python3
# usage: count.py BINDIR DIR CASE...   CASE = pattern:size:d<depth>|r<rate>:volumes
import subprocess as sp, sys, os, re, json, urllib.request, glob, shutil, time, collections
B, D = sys.argv[1:3]; os.environ['PATH'] = B + ':' + os.environ['PATH']
run = lambda *a: sp.run(a, check=True, capture_output=True, text=True).stdout
shutil.rmtree(D, ignore_errors=True)
run('stonework','dev','--dir',D,'up','--servers','6','--size','16M','--detach')
try:
    addrs = [re.search(r'metrics\s*=\s*"([^"]+)"', open(f).read()) for f in glob.glob(D+'/*/*.toml')]
    addrs = [a[1] for a in addrs if a]
    def snap():
        time.sleep(1.1); m = collections.Counter()
        for a in addrs:
            for l in urllib.request.urlopen(f'http://{a}/metrics').read().decode().splitlines():
                if l[0] != '#' and '_total' in l: k, v = l.rsplit(' ', 1); m[k.replace('stonework_','')] += float(v)
        f = [l for l in open('/proc/net/dev') if 'lo:' in l][0].split(); m['pk'] = int(f[2])
        return m
    V = max(int(c.split(':')[3]) for c in sys.argv[3:]); size = os.environ.get('VS','128M')
    run('stonework-lab','nbd-load','--dir',D,'--volumes',str(V),'--volume-size',size,'--passes','1','--pattern','randread','--depth','1','--duration','1','--no-read-back')
    time.sleep(1)
    b = snap()
    for c in sys.argv[3:]:
        pat, sz, how, v, *eager = c.split(':'); a = b
        if eager: open('/tmp/eager','w')
        o = run('stonework-lab','nbd-load','--dir',D,'--volumes',v,'--volume-size',size,'--passes','0','--pattern',pat,*(['--size',sz] if sz else []),'--depth' if how[0]=='d' else '--rate',how[1:],'--duration','3' if not sz else '2','--warm-up','0','--no-read-back','--json')
        if eager: os.remove('/tmp/eager')
        b = snap(); g = lambda k: b[k]-a[k]
        n = g('gateway_calls_total{op="read"}') + g('gateway_calls_total{op="write"}') or 1
        by = g('gateway_request_bytes_total{op="write"}') or 1e99
        s = json.loads(o)["steps"][0]; t = s["read"] if s["read"]["count"] else s["write"]
        cf = g('server_requests_total{op="confirm"}')/n; lg = g('gateway_blocks_total{way="logged"}')*4096/by
        print(f"{c.replace('rand','')} {s['iops']:.0f}/s cpu{1e6/s['ios_per_cpu_second']:.0f} p{t['p50_us']:.0f}/{t['p99_us']:.0f}/{t['p999_us']:.0f} log{lg:.2f} dk{g('server_disk_written_bytes_total')/by:.1f} cf{cf:.2f}", flush=True)
finally:
    run('stonework','dev','--dir',D,'down'); shutil.rmtree(D)
