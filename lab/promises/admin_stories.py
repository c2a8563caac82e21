"""Stories about what the admin is promised: where the data is placed, and what the metrics, alerts, settings and logs show.

Each has a control, which spoils what every verdict rests on. None of its verdicts may then hold.
"""

import json
import re
import socket
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import faults
import record
from guest import WRITE
from rig import MIB, REPAIR_SECONDS

ROOT = Path(__file__).resolve().parent.parent.parent
# OPERATING.md allows so many lines of one kind, and then one a second.
BURST_LINES = 1000


def judge_of(c, promise, is_control):
    return lambda holds, claim: c.verdict(promise, holds, "CONTROL: " * is_control + claim)


def placement(c, is_control=False):
    """The control gives equal disks to servers that are judged as unequal, sets no limit, and has a guest fill the targets."""
    verdict = judge_of(c, "P38", is_control)
    small, large = [f"s{index}" for index in range(4)], [f"s{index}" for index in range(4, 10)]
    mib = lambda index: 48 if is_control else 32 if index < len(small) else 64
    c.set_up(10, gateways=1, gateway_settings="wait_for_room_seconds = 1\n", store=lambda index: f"capacity_bytes = {mib(index) * MIB}\n")
    servers = lambda: {server["name"]: server for server in c.ask("server", "list")}
    c.create("plain", size=1024 * MIB, fill=0)
    record.mark(c.history, "new-from", "plain", 0)
    c.heal()
    mean = lambda names: sum(server["groups"] for name, server in servers().items() if name in names) / len(names)
    verdict(1.5 < mean(large) / mean(small) < 3, f"a disk of twice the size has {mean(large):.1f} shards, against {mean(small):.1f}")

    pieces, taken = c.pieces(c.attached, WRITE), 0

    def write_more(count):
        nonlocal taken
        refused = c.hung(pieces[taken : taken + count])
        taken += count
        return not refused

    # A rebuild that went ahead regardless would then fill its targets.
    while c.status()["space"]["fill_after_rebuild_permille"] <= 1020 and write_more(32):
        c.heal()
        time.sleep(1)
    c.say(f"after {taken // 4} MiB:", c.status()["space"], c.status()["notes"])
    lost, filled = max(servers().values(), key=lambda server: server["used_bytes"])["name"], set()
    full = lambda: {name for name, server in servers().items() if server["full"] and name != lost}
    full_before = full()
    c.kill(lost)
    c.do("server", "remove", lost, "--force")
    while is_control and write_more(32):
        pass

    def has_gone_as_far_as_it_can():
        filled.update(full() - full_before)
        status = c.status()
        return not status["moves"] and (status["health"] == "ok" or any("has room" in note for note in status["notes"]))

    # The manager pauses between moves.
    for _ in range(3):
        time.sleep(2)
        c.soon(has_gone_as_far_as_it_can, 0 if is_control else REPAIR_SECONDS)
    c.say("the rebuild has stopped:", c.status()["reasons"], c.status()["notes"])
    verdict(not filled and write_more(4), f"a rebuild that lacks room fills {sorted(filled) or 'no server'}, and new blocks are taken")

    c.store_settings = f"capacity_bytes = {64 * MIB}\n"
    for name in "new0", "new1", "new2":
        c.join("server", name)
    if not is_control:
        verdict(c.is_ok_within(REPAIR_SECONDS) and not full(), "with three more servers it ends, and none is full")
    c.must_end("P7", "all that was written is read", c.pieces(c.attached)[:taken])

    # The disks have about 640 MiB, which is 430 MiB of volumes. The first volume alone is 240% of that.
    with c.dead("manager"):
        c.edit(c.config("manager"), "^", "max_provisioned_percent = 400\n" * (not is_control))
    c.soon(lambda: c.status().get("servers", {}).get("up") == len(c.servers) - 1)
    create = lambda name, size: c.attempt("volume", "create", name, "--size", size, "--code", c.code)
    is_allowed = c.soon(lambda: not create("within", "128M").returncode)
    refusals = create("beyond", "1G"), c.attempt("volume", "resize", "within", "--size", "1G", "--force")
    are_refused = all(each.returncode and "max_provisioned_percent" in each.stderr for each in refusals)
    verdict(is_allowed and are_refused, "a volume is made within the limit on overcommitment, and none is made or grown beyond it")


def control_placement(c):
    placement(c, is_control=True)


def table(document):
    """The cells of each row that begins with a name, and the heading above it."""
    for section in (ROOT / "docs" / document).read_text().split("\n## "):
        for row in re.findall(r"^\| (`.*) \|$", section, re.M):
            yield section.split("\n")[0], [cell.strip() for cell in row.split("|")]


METRICS_TOKEN = "0123456789abcdef0123456789abcdef"


def scrape(c, node):
    return c.run("curl", "-s", "--max-time", 30, "--oauth2-bearer", METRICS_TOKEN, f"{c.metrics[node]}/metrics").stdout


def samples(text):
    return re.findall(r"^(stonework_\w+)(?:\{(.*)\})? (\S+)$", text, re.M)


def served_metrics(text):
    kinds, labels = dict(re.findall(r"^# TYPE (\S+) (\S+)", text, re.M)), {}
    for name, own, _ in samples(text):
        name = name if name in kinds else name.rsplit("_", 1)[0]
        labels.setdefault(name, set()).update(set(re.findall(r'(\w+)="', own)) - {"le"})
    return {(name.removeprefix("stonework_"), kinds[name], *sorted(own)) for name, own in labels.items()}


def alerts_that_fire(c, rules):
    """What Prometheus would raise if every node served for 35 minutes what it serves now."""
    series = []
    for node in c.nodes():
        job = "manager" if node == "manager" else "server" if node in c.servers else "gateway"
        text, target = scrape(c, node), f'job="stonework-{job}",instance="{node}"'
        for name, labels, value in [("up", "", int(bool(text))), *samples(text)]:
            series.append({"series": f"{name}{{{target},{labels}}}", "values": f"{value}+0x40"})

    query = {"expr": 'count by (alertname) (ALERTS{alertstate="firing"})', "eval_time": "35m", "exp_samples": []}
    test = {"rule_files": [str(rules)], "tests": [{"interval": "1m", "input_series": series, "promql_expr_test": [query]}]}
    (c.directory / "alerts.test.yml").write_text(json.dumps(test))
    result = c.run("promtool", "test", "rules", "alerts.test.yml")
    firing = set(re.findall(r'\{alertname="Stonework(\w+)"\}', result.stdout + result.stderr))
    # These two tell of this machine's speed, and of a node that has only just come back.
    return firing - {"SlowDisk", "SlowServer"} if firing or not result.returncode else {"an error of promtool"}


def seeing(c, is_control=False):
    """The control has one row more in each document, a wrong count, alerts that are inverted and renamed, and allows a tenth of the log lines."""
    verdict = judge_of(c, "P63", is_control)
    c.set_up(c.n, gateways=1, store=lambda _: f"capacity_bytes = {256 * MIB}\n")
    c.metrics["manager"] = re.search(r'^metrics = "(.*)"', c.config("manager").read_text(), re.M)[1]
    (c.directory / "metrics.token").write_text(METRICS_TOKEN)
    with c.dead("manager", "g0"):
        for node in "manager", "g0":
            c.edit(c.config(node), r"\A", f'metrics_token_file = "{c.directory / "metrics.token"}"\n')
    c.heal()
    c.create("plain")
    c.faulty.add("s0")
    faults.lie(c, "s0", "honest")

    written = lambda: c.metric("g0", 'gateway_request_bytes_total{op="write"}')
    verdict(c.soon(lambda: written() == 6 * MIB + is_control, 10), f"6 MiB were written, and the gateway has counted {written():.0f} bytes")

    rules = c.directory / "alerts.yml"
    text = (ROOT / "deploy/alerts.yml").read_text()
    rules.write_text(text.replace("== 0", "> 0").replace("NoLeader", "Renamed") if is_control else text)

    def must_raise(claim, expected, allowed=""):
        firing = set()

        def is_as_documented():
            nonlocal firing
            firing = alerts_that_fire(c, rules)
            return set(expected.split()) <= firing <= set(f"{expected} {allowed}".split())

        verdict(c.soon(is_as_documented, 0 if is_control else 60), f"{claim}, and the alerts are {sorted(firing)}")

    must_raise("all is well", "")
    with c.dead("s1"):
        must_raise("a server is down", "ServerDown RepairStuck", "CannotReplace")
        load = c.load(mix="writes", most=4)
        with c.dead("s2"):
            must_raise("2f servers are down under load", "Unavailable GuestsStalled ServerDown RepairStuck", "CannotReplace")
    c.verdict("P22", c.unload(load), "the load's calls end")
    c.heal()
    with c.dead("manager"):
        must_raise("the manager is down", "NoLeader NodeUnreachable")
    c.heal()
    with c.lying(["s0"], "corrupt"), c.paused("s1"):
        c.must_end("P7", "a server lies", c.pieces(c.attached))
    c.heal()
    must_raise("a server has lied", "Liar")

    scrapes = [scrape(c, node) for node in c.nodes()]
    served = served_metrics("\n".join(scrapes))
    documented = {(cells[0].strip("`"), cells[1], *sorted(re.findall(r"`(\w+)`", cells[2]))) for _, cells in table("METRICS.md")}
    documented |= {("no_such_metric", "gauge")} if is_control else set()
    is_valid = not any(c.run("promtool", "check", "metrics", input=text).returncode for text in scrapes)
    verdict(is_valid and served == documented, f"{len(served)} metrics are served, and {served ^ documented or 'none'} differ from METRICS.md")

    settings(c, verdict, is_control)
    floods(c, verdict, is_control)
    c.must_end("P22", "the volume works")


def control_seeing(c):
    seeing(c, is_control=True)


def settings(c, verdict, is_control):
    """Each kind of node runs with every default written out as CONFIGURATION.md gives it, and refuses a key that is not there."""
    for heading, node in ("The manager", "manager"), ("A server", "s3"), ("A gateway", "g0"):
        config, original = c.config(node), c.config(node).read_text()
        rows = [(cells[0].strip("`"), re.match("`(.*?)`", cells[1])) for above, cells in table("CONFIGURATION.md") if above == heading]
        defaults = {name: default[1] for name, default in rows if default and not name.startswith(("etcd.", "tls."))}
        defaults |= {"no_such_setting": "1"} if is_control else {}
        text = original
        for name, value in defaults.items():
            part, _, key = name.rpartition(".")
            if not re.search(f"^{key} =", original, re.M):
                text = text if not part or f"[{part}]" in text else f"{text}\n[{part}]\n"
                text = text.replace(f"[{part}]", f"[{part}]\n{key} = {value}") if part else f"{key} = {value}\n{text}"

        with c.dead(node):
            outcomes = []
            for contents in text, f"no_such_setting = 1\n{original}":
                config.write_text(contents)
                outcomes.append(c.run("timeout", 3, *c.commands[node]))
            config.write_text(original)
        is_refused = outcomes[1].returncode in (1, 2) and "no_such_setting" in outcomes[1].stderr
        verdict(outcomes[0].returncode == 124 and is_refused, f"{node} takes {len(defaults)} documented settings, and refuses an unknown one")
        c.heal()


def floods(c, verdict, is_control):
    """Strangers send garbage to each kind of node, and lying clients send what the servers refuse."""

    def send_garbage(_):
        for node in "manager", "s3":
            faults.send_garbage(c.addresses[node], with_tls=False)
        with suppress(OSError), socket.socket(socket.AF_UNIX) as link:
            link.settimeout(5)
            link.connect(c.holder("plain").uri.split("socket=")[1])
            link.sendall(b"\xff" * 64)
            while link.recv(64):
                pass

    log = lambda node: (c.directory / f"{node}.log").read_text(errors="replace")
    before, began = {node: len(log(node)) for node in c.nodes()}, time.monotonic()

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(send_garbage, range(4 * BURST_LINES)))
    (c.directory / "keys").mkdir()
    for mode in "no-grant", "other-volume", "forged-tags":
        c.faulty.add(f"liar-{mode}")
        c.run("stonework-lab", "lie-client", "--admin", c.admin, "--keys", "keys", "--code", c.code, mode)
    # `no-grant` also calls under a key that it has made up. A node of the cluster is listed by its name.
    strangers = lambda: {suspect for suspect, _ in c.accusations() if re.fullmatch("[0-9a-f]{64}", suspect)}
    c.faulty |= set(list(c.soon(strangers, 5))[:1])

    # A line's kind is its level, its target and the first words of its message.
    kind = lambda line: " ".join(re.sub(r"\S*[\d=]\S*", "", line).split()[:6])
    counts = Counter((node, kind(line)) for node in c.nodes() for line in log(node)[before[node] :].splitlines())
    (most, count), seconds = counts.most_common(1)[0], time.monotonic() - began
    allowed = BURST_LINES / (10 if is_control else 1) + seconds + 1
    verdict(count <= allowed, f"in {seconds:.0f} s of floods, the most frequent line came {count} times: {most}")
