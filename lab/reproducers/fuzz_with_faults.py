#!/usr/bin/env python3
"""Runs `stonework-lab nbd-fuzz` on volumes of several block sizes in a dev cluster, under random faults.

Only server-0 is ever faulty: it lies, or loses its disk.
"""

import argparse
import random

from rig import *

LIES = "honest silent corrupt stale zeros zeros forget invent equivocate bad-tags garbage overlist lose-commits".split()
FAULTS = {}


def fault(function):
    FAULTS[function.__name__] = function


def sh(*words, tool="stonework", check=True):
    result = subprocess.run([tool, *map(str, words)], capture_output=True, text=True)
    assert not (check and result.returncode), (words, result.stderr)
    return result.stdout.strip()


def dev(*words, check=True):
    return sh("dev", *words, "--dir", cluster, check=check)


def pids_of(names):
    rows = map(str.split, dev("ps").splitlines())
    return [int(row[1]) for row in rows if row[0] in names and row[1].isdigit()]


def signal_nodes(names, number):
    for pid in pids_of(names):
        os.kill(pid, number)


def crash(names, meanwhile=lambda: None):
    signal_nodes(names, signal.SIGKILL)
    time.sleep(0.1 + random.random())
    while pids_of(names):
        time.sleep(0.1)
    meanwhile()
    dev("start", check=False)


def pause(names):
    signal_nodes(names, signal.SIGSTOP)
    time.sleep(random.random() * 2)
    signal_nodes(names, signal.SIGCONT)


class Volume:
    """A volume, and the fuzzer on its last 13 MiB."""

    def __init__(self, block_kib):
        self.name, self.holder, span = f"v{block_kib}", 0, 13 * M + (block_kib << 10)
        size = (1 << 53) - 3 * M + (block_kib << 10) if arguments.huge else span
        sh("volume", "create", self.name, "--size", size, "--block-size", f"{block_kib}K", "--code", arguments.code)
        mode = ["--mode", "shared"] * arguments.shared
        targets = [self.attach(gateway, *mode) for gateway in range(1 + arguments.shared)]
        self.target = targets[0]
        self.publish(*(f"{target} rw" for target in targets))

        options = {
            "offset": size - span,
            "bytes": span,
            "cell-bytes": block_kib << 10 if arguments.shared else random.choice([8, 64, 512, 512]),
            "depth": random.choice([8, 32, 128]),
            "seconds": arguments.seconds,
            "seed": arguments.seed,
        }
        words = [f"--{name}={value}" for name, value in options.items()]
        self.fuzzer = subprocess.Popen(["stonework-lab", "nbd-fuzz", f"{scratch}/{self.name}", *words])

    def attach(self, gateway, *options):
        uri = sh("volume", "attach", self.name, "--node", f"gateway-{gateway}", *options)
        return uri.removeprefix("nbd://").replace("/", " ")

    def publish(self, *lines):
        with open(f"{scratch}/targets", "w") as file:
            file.write("\n".join(lines))
        os.rename(f"{scratch}/targets", f"{scratch}/{self.name}")


@fault
def kill(volume):
    crash(random.sample(servers[1:], random.choice([1, 1, 2, 5])))


@fault
def stop(volume):
    pause(random.sample(servers, random.choice([1, 2, 3])))


@fault
def gateway(volume):
    crash([f"gateway-{volume.holder}"])
    # The crash has shut its sharers out.
    for each in volumes * arguments.shared:
        targets = [each.attach(it, "--mode", "shared", *["--force"] * (it == each.holder)) for it in (0, 1)]
        each.publish(*(f"{target} rw" for target in targets))


@fault
def stop_gateway(volume):
    pause([f"gateway-{volume.holder}"])


@fault
def manager(volume):
    crash(["manager"])
    time.sleep(0.5)


@fault
def wipe(volume):
    disk = f"{cluster}/data/server-0"
    crash(["server-0"], lambda: (shutil.rmtree(disk), os.mkdir(disk)))


@fault
def lie(volume):
    sh("lie", "--dir", cluster, "server-0", random.choice(LIES), tool="stonework-lab", check=False)


@fault
def limit(volume):
    sh("volume", "limit", volume.name, "--iops", random.choice(["2000", "off", "off"]), check=False)


@fault
def export(volume):
    """A back-up by a reader, which shares the volume, and then one from a snapshot."""
    uri = sh("volume", "attach", volume.name, "--node", "gateway-2", "--mode", "read-only", check=False)
    sh(uri, "null:", tool="nbdcopy", check=False)
    sh("volume", "detach", volume.name, "--node", "gateway-2", check=False)
    sh("volume", "export", volume.name, "/dev/null", "--live", check=False)


@fault
def resize(volume):
    size = json.loads(sh("volume", "show", volume.name, "--json"))["size_bytes"]
    sh("volume", "resize", volume.name, "--size", size + (random.randrange(1, 50) << 16), check=False)


@fault
def migrate(volume):
    """It is cancelled, forced by the admin, or completed by the standby's first write."""
    other = 1 - volume.holder
    old, new = volume.target, volume.attach(other, "--standby")
    volume.publish(f"{old} rw", f"{new} ro")
    time.sleep(0.2 + random.random() * 0.5)

    ending = random.choice(["cancelled", "forced", "written", "written"])
    if ending == "cancelled":
        volume.publish(f"{old} rw")
        sh("volume", "detach", volume.name, "--node", f"gateway-{other}")
        return
    if ending == "forced":
        volume.attach(other, "--force")
    else:
        volume.publish(f"{old} rw", f"{new} rw", f"{old} rw", f"{new} ro")
        time.sleep(0.3)
    volume.publish(f"{new} rw")
    sh("volume", "detach", volume.name, "--node", f"gateway-{volume.holder}")
    volume.attach(other)
    volume.target, volume.holder = new, other


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("faults", nargs="+", choices=FAULTS)
parser.add_argument("--seconds", type=int, default=30)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--code", default="4+2")
parser.add_argument("--block-kib", type=int, nargs="+", default=[4, 64])
parser.add_argument("--shared", action="store_true", help="two gateways share each volume")
parser.add_argument("--huge", action="store_true", help="each volume has nearly 8 PiB")
arguments = parser.parse_args()
random.seed(arguments.seed)

with tempfile.TemporaryDirectory() as scratch:
    cluster, volumes = f"{scratch}/cluster", []
    servers = [f"server-{index}" for index in range(sum(map(int, arguments.code.split("+"))))]
    os.environ["STONEWORK_CONFIG"] = f"{cluster}/admin.toml"
    port = os.environ.get("PORT", 26100)
    dev("up", "--port", port, "--gateways", 3, "--servers", len(servers), "--size", "4M", "--detach")
    try:
        volumes.extend(map(Volume, arguments.block_kib))
        end = time.time() + arguments.seconds - 5
        while time.time() < end:
            time.sleep(random.random() * 1.5)
            name, volume = random.choice(arguments.faults), random.choice(volumes)
            say(name, volume.name)
            FAULTS[name](volume)
        has_failed = any([volume.fuzzer.wait() for volume in volumes])
        panics = sh("-r", "-A2", "panicked", f"{cluster}/logs", tool="grep", check=False)
    finally:
        for volume in volumes:
            volume.fuzzer.kill()
        dev("down")
    verdict(has_failed or panics, f"a wrong answer, a hang, an error or a panic\n{panics[:2000]}")
