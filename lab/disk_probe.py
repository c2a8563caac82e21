"""disk_probe.py BIN DIR VOLUMES MIB fill | SECONDS VARIANT...: the main load beside a staller, under each variant in turn."""
import collections, glob, json, os, random, re, signal, subprocess, sys, threading, time
B, D, volumes, mib = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
os.environ["PROBE"] = P = D + ".probe"
def dev(*a): return subprocess.run([B + "/stonework", "dev", *a, "--dir", D], capture_output=True, text=True).stdout
def up(): dev("up", "--servers", "6", "--size", "1M", "--detach")
def load(*a):
    r = subprocess.run([B + "/stonework-lab", "nbd-load", "--dir", D, "--volumes", str(volumes), "--volume-size", f"{mib}M", "--no-read-back", "--json", *a], capture_output=True, text=True)
    def find(x):
        if isinstance(x, dict) and "iops" in x and "read" in x: yield x
        elif isinstance(x, (dict, list)):
            for y in (x.values() if isinstance(x, dict) else x): yield from find(y)
    try: return list(find(json.loads(r.stdout)))[-1]
    except Exception: print(r.stdout[-300:], r.stderr[-300:]); raise
def knobs(t): open(P, "w").write(t); time.sleep(0.25)
if sys.argv[5] == "fill":
    up(); dev("down"); data = volumes * mib << 20
    for f in glob.glob(D + "/config/server-?.toml"):
        open(f, "a").write(f"\n[store]\ncache_bytes = {data // 256}\ncapacity_bytes = {(data // 4 + data // 32) * 100 // 84}\n")
    up()
    try: print(load("--passes", "2", "--rate", "1000", "--duration", "1")["iops"])
    finally: dev("down")
    sys.exit()
up()
try:
    pid = int(re.search(r"server-0\s.*?\b(\d+)\b", dev("ps")).group(1))
    def main(seconds):
        end = threading.Event()
        def stall():
            while not end.wait(0.4): os.kill(pid, signal.SIGSTOP); time.sleep(0.1); os.kill(pid, signal.SIGCONT)
        t = threading.Thread(target=stall); t.start()
        try: return load("--passes", "0", "--rate", "5000", "--duration", seconds, "--warm-up", "0.5", "--seed", str(random.randrange(999)))
        finally: end.set(); t.join()
    load("--passes", "0", "--pattern", "overwrite", "--depth", "4", "--duration", "2"); main("3")
    variants = sys.argv[6:]; random.shuffle(variants); out = {}
    for v in variants:
        knobs(v); open(P + ".out", "w").close(); r = main(sys.argv[5]); knobs("-")
        rows = [dict(x.split("=") for x in l.split("|")[1].split()) for l in open(P + ".out") if l.startswith(v + "|")]
        rows.sort(key=lambda x: int(x["Jw"].split(",")[3])); m = rows[len(rows) // 2]
        ms = lambda k: "/".join(f"{r[k][q] / 1000:.1f}" for q in ("p50_us", "p99_us", "p999_us"))
        t = lambda k: "/".join(f"{int(x) / 1000:.1f}" for x in m[k].split(",")[2:])
        out[v] = f"{v}: r {ms('read')} w {ms('write')} cpu {r['ios_per_cpu_second']:.0f} J {t('Jw')} P {t('Pr')} Br {t('Br')} n {m['Jw'].split(',')[0]} t {m['turns']}"
        if v == "f=4": counts = " ".join(f"{k}={','.join(x.split(',')[:2])}" for k, x in m.items())
    for v in sorted(out): print(out[v])
    print(counts)
finally: dev("down")
