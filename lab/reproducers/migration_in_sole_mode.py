#!/usr/bin/env python3
"""A QEMU migrates to a standby. The incoming QEMU reads its disk at once, which must not make the guest pause or share its log.

The guest only halts, and its QEMU's monitor does its writes. None may be lost at the switchover.
"""

import itertools
from urllib.request import ProxyHandler, build_opener

from rig import *


class Qemu:
    def __init__(self, c: Cluster, name: str, uri: str, *options: str) -> None:
        self.monitor, far_end = socket.socketpair()
        words = f"""qemu-system-x86_64 -accel tcg -m 32M -nodefaults -display none -bios {c.d}/bios
            -chardev socket,id=monitor,fd={far_end.fileno()} -mon monitor,mode=control
            -drive file={uri},file.reconnect-delay=86400,format=raw,if=virtio,id=disk""".split()
        c.p[name] = subprocess.Popen([*words, *options], pass_fds=[far_end.fileno()])
        far_end.close()
        self.monitor.settimeout(120)
        self.replies = self.monitor.makefile()
        self.ask("qmp_capabilities")

    def ask(self, command: str, arguments: dict | None = None) -> dict:
        self.monitor.sendall(json.dumps({"execute": command, "arguments": arguments or {}}).encode())
        return next(it for it in map(json.loads, self.replies) if "return" in it or "error" in it)["return"]

    def write(self, offset: int, byte: int) -> None:
        self.ask("human-monitor-command", {"command-line": f'qemu-io disk "write -P {byte} {offset} 512"'})


def count(c: Cluster, name: str) -> int:
    metrics = build_opener(ProxyHandler({})).open(f"http://127.0.0.1:{c.port + 6}/metrics").read().decode()
    return int(re.findall(rf"(?m)^stonework_gateway_{name}_total (\d+)", metrics)[0])


with Cluster(gateways=2) as c:
    with open(f"{c.d}/bios", "wb") as file:
        file.write(b"\xf4" * 65536)
    source, offsets = Qemu(c, "source", c.volume("guest", "64M")), itertools.count(512, 512)
    uri, channel = c.attach("guest", 1, "--standby"), f"unix:{c.d}/migration"
    destination = Qemu(c, "destination", uri, "-incoming", channel)
    c.wait(lambda: destination.ask("query-status")["status"] == "inmigrate")

    def has_written_alone() -> bool:
        source.write(offset := next(offsets), 1)
        assert Nbd(uri).read(offset, 512) == b"\1" * 512, "the standby has missed a write"
        return count(c, "entries") > 20

    c.wait(has_written_alone)
    was_slowed = count(c, "shared_logs") > 0 or count(c, "openings") > 1

    source.ask("migrate", {"uri": channel})
    c.wait(lambda: destination.ask("query-status")["running"])
    began = time.time()
    destination.write(0, 2)
    say(f"the first write took {time.time() - began:.3f} s")

    end = next(offsets)
    assert Nbd(uri).read(0, end) == b"\2" * 512 + b"\1" * (end - 512), "a write was lost"
    assert [it["node"] for it in json.loads(c.sh("volume", "show", "guest", "--json"))["attachments"]] == ["g1"]
    verdict(was_slowed, "the guest lost its log while the incoming QEMU waited")
