"""A probe: a quiet volume beside loud ones, with switches that take turns on one lived-in cluster. Arguments: MiB a volume, turns, seconds a cell."""
import os, sys
sys.path.insert(0, "lab/reproducers")
os.environ["PROBE_FILE"] = switch = os.path.abspath("target/probe-switch")
os.makedirs("target/probe-tmp", exist_ok=True)
os.environ["TMPDIR"] = os.path.abspath("target/probe-tmp")
from rig import *
size, turns, T = map(int, sys.argv[1:4])
seed, out = [0], {}
def load(uris, pattern, block, seconds, *words, passes=0):
    seed[0] += 1
    words = ["stonework-lab", "nbd-load", *uris, "--pattern", pattern, "--size", block, "--duration", seconds, "--warm-up", 0,
             "--passes", passes, "--no-read-back", "--seed", seed[0], "--json", *words]
    return subprocess.Popen(list(map(str, words)), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
def step(process):
    return json.loads(process.communicate()[0])["steps"][-1]
def note(cell, *values):
    out.setdefault(cell, []).append(values)
    print(cell, values, file=sys.stderr, flush=True)
def p99(values):
    return sorted(values)[len(values) * 99 // 100] / 1e3 if values else 0
with Cluster(tcp=True, capacity=[int(16 * size * M * 1.5 / 6 / 0.80) + 64 * M] * 6) as c:
    quiet = c.volume("quiet", "32M")
    quiet_id = json.loads(c.sh("volume", "show", "quiet", "--json"))["id"]
    loud = [c.volume(f"v{i}", f"{size}M") for i in range(16)]
    def use(*values):
        with open(switch + "~", "w") as file:
            file.write(" ".join(map(str, [*values, quiet_id])))
        os.rename(switch + "~", switch)
        time.sleep(0.15)
    OFF = 1 << 20
    use(OFF, 0, 0)
    step(load([quiet, *loud], "read", "1M", 1, "--depth", 1, passes=1))
    time.sleep(2)
    for _ in range(turns):
        for window in OFF, 512, 256:
            use(window, 256, 1)
            note(f"fresh w{window}", step(load(loud, "read", "1M", 2, "--depth", 2))["iops"], step(load(loud[:1], "read", "1M", 1, "--depth", 16))["iops"])
    step(load(loud, "overwrite", "4K", 8 * T, "--depth", 8))
    time.sleep(3)
    def beside(cell, pattern, block, depth):
        logs = [f"s{i}" for i in range(6)] + ["g0"]
        marks = [len(c.log(it)) for it in logs]
        noise = load(loud, pattern, block, 2 * T + 1, "--depth", depth)
        time.sleep(0.3)
        reads = step(load([quiet], "randread", "4K", T, "--rate", 200))["read"]
        writes = step(load([quiet], "randwrite", "4K", T, "--rate", 200))["write"]
        rate = step(noise)["iops"]
        text = "".join(c.log(it)[mark:] for it, mark in zip(logs, marks))
        disk, host = re.findall(r"QDISK (\d+)\n", text), re.findall(r"QHOST (\d+) (\d+)\n", text)
        note(cell, rate, reads["p99_us"] / 1e3, writes["p99_us"] / 1e3, p99([int(it) for it in disk]), *(p99([int(it[k]) for it in host]) for k in (0, 1)))
    for _ in range(turns):
        for window, batch, pause in (OFF, 0, 0), (512, 0, 0), (OFF, 256, 0), (512, 256, 0), (512, 256, 1), (256, 256, 1), (128, 256, 1):
            use(window, batch, pause)
            beside(f"w{window} b{batch} p{pause}", "read", "1M", 2)
        for window, batch, pause in (OFF, 0, 0), (512, 256, 1):
            use(window, batch, pause)
            note(f"solo w{window}", *(step(load(uris, pattern, block, 1, "--depth", depth))["iops"] for uris, pattern, block, depth in
                 [(loud[:1], "read", "1M", 1), (loud[:1], "read", "1M", 16), (loud[:1], "randread", "4K", 64), (loud, "randread", "4K", 8)]))
    for _ in range(turns):
        beside("write-4k", "randwrite", "4K", 8)
        beside("write-64k", "randwrite", "64K", 4)
print("loud/s, quiet p99 read, write, its disk, fetch, fetch+fence")
for cell, rows in out.items():
    print(cell.replace(str(OFF), "OFF"), " | ".join(" ".join(f"{it:.0f}" if it >= 20 else f"{it:.1f}" for it in column) for column in zip(*rows)))
