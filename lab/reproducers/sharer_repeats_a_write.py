#!/usr/bin/env python3
"""A sharer's client repeats a write of X by itself, after another sharer has read X and written Y. Y must stay.

  closed  It has two connections that write, though it is told to use one. It closes the first, and repeats X on the second.
  open    The same, but it is remote, and the gateway has not seen the first one end.
  merged  It repeats X on a new connection, flushes, and sends X once more as a part of a larger write.
  werror  It is a remote QEMU with `werror=stop`, whose connection is cut before the reply. It must stop, with Y in place,
          and is then told three times to continue. Its successor must be able to write once it is attached anew. With `unsafe`,
          the QEMU has `cache=unsafe`. With `migrated`, it tries to continue at the other gateway.

With `changed`, each copy of the first three has another first byte, as if a guest had touched the page meanwhile.
"""

from contextlib import suppress

from doubts import unless_refused
from muting_proxy import Proxy
from rig import *
from tls import expect_proxies
from tunnel import Tunnel

X, Y = b"X" * 4096, b"Y" * 4096
SECOND_X, THIRD_X = (b"2" + X[1:], b"3" + X[1:]) if "changed" in sys.argv else (X, X)


def repeat_on_another_connection(c: Cluster, uri: str, other: Nbd) -> None:
    assert subprocess.run(["nbdinfo", "--can", "multi-conn", uri]).returncode == 2, "several are allowed"
    second = Nbd(uri)
    assert "open" in sys.argv or second.write(4096, b"A" * 4096) == 0
    first = Nbd(uri)
    first.s.sendall(Nbd.head(WRITE, 0, 4096) + X)
    c.wait(lambda: other.read(0, 4096) == X)
    assert other.write(0, Y) == 0
    if "closed" in sys.argv:
        first.s.close()
    with suppress(EOFError, ConnectionError):
        second.write(0, SECOND_X)
    assert not unless_refused(uri), "the client is not refused"


def repeat_amid_neighbours(c: Cluster, uri: str, other: Nbd) -> None:
    first = Nbd(uri)
    first.s.sendall(Nbd.head(WRITE, 0, 4096) + X)
    c.wait(lambda: other.read(0, 4096) == X)
    assert other.write(0, Y) == 0
    first.s.close()

    if not (second := unless_refused(uri)):
        return
    second.write(0, SECOND_X)
    second.s.sendall(Nbd.head(FLUSH, 0, 0))
    assert second.reply()[0] == 0
    second.write(0, THIRD_X + b"B" * 4096)


class Qemu:
    """The guest only halts. QEMU's test protocol drives its IDE disk, and its monitor reads the state."""

    def __init__(self, c: Cluster, name: str, uri: str, *more: str) -> None:
        with open(bios := f"{c.d}/{name}.bios", "wb") as file:
            file.write(b"\xf4" * 65536)
        (self.ports, ports_end), (self.monitor, monitor_end) = socket.socketpair(), socket.socketpair()
        cache = "unsafe" if "unsafe" in sys.argv else "writeback"
        words = f"""qemu-system-x86_64 -accel tcg -nodefaults -display none -bios {bios} -qtest-log /dev/null
            -chardev socket,id=qtest,fd={ports_end.fileno()} -qtest chardev:qtest
            -chardev socket,id=monitor,fd={monitor_end.fileno()} -mon monitor,mode=control
            -drive file={uri},file.reconnect-delay=2,format=raw,if=ide,werror=stop,cache={cache}""".split()
        c.p[name] = subprocess.Popen([*words, *more], pass_fds=[ports_end.fileno(), monitor_end.fileno()])
        self.ports.settimeout(60)
        self.monitor.settimeout(60)
        self.port_replies, self.monitor_replies = self.ports.makefile(), self.monitor.makefile()
        self.ask("qmp_capabilities")

    def port(self, line: str) -> None:
        self.ports.sendall(f"{line}\n".encode())
        self.port_replies.readline()

    def ask(self, command: str, **arguments: str) -> dict:
        self.monitor.sendall(json.dumps({"execute": command, "arguments": arguments}).encode())
        return next(it["return"] for it in map(json.loads, self.monitor_replies) if "return" in it)

    def state(self) -> str:
        return self.ask("query-status")["status"]

    def has_written(self) -> bool:
        return self.ask("query-blockstats")[0]["stats"]["wr_operations"] > 0


def continue_after_the_error(c: Cluster, uri: str, other: Nbd) -> None:
    proxy = Proxy(tunnel.port)
    uri = uri.replace(f":{proxy.port}/", f":{proxy.listener.getsockname()[1]}/")
    qemu = Qemu(c, "source", uri)
    # SET MULTIPLE and WRITE MULTIPLE, of eight sectors at the start of the disk.
    for command in 0xC6, 0xC5:
        for offset, value in enumerate([8, 0, 0, 0, 0xE0, command]):
            qemu.port(f"outb {0x1F2 + offset} {value}")
    for _ in range(1024):
        qemu.port("outl 0x1f0 0x58585858")

    c.wait(lambda: other.read(0, 4096) == X)
    assert other.write(0, Y) == 0
    proxy.cut()
    c.wait(lambda: qemu.state() == "io-error")
    assert other.read(0, 4096) == Y

    if "migrated" in sys.argv:
        qemu.ask("migrate", uri=f"exec:cat > {c.d}/part && mv {c.d}/part {c.d}/state")
        c.wait(lambda: qemu.ask("query-migrate")["status"] in ("completed", "failed"))
    if qemu.ask("query-migrate").get("status") == "completed":
        c.wait(lambda: os.path.exists(f"{c.d}/state"))
        qemu = Qemu(c, "destination", others_uri, "-S", "-incoming", f"exec:cat {c.d}/state")
        c.wait(lambda: qemu.state() != "inmigrate")
    for _ in range(3):
        qemu.ask("cont")
        c.wait(lambda: qemu.has_written() or qemu.state() == "io-error")
    c.kill("source")
    if other.read(0, 4096) == Y:
        uri = Tunnel(c.attach("v", 0, "--mode", "shared", "--force")).uri
        assert Nbd(uri).write(0, Y[:512]) == 0, "a restarted guest cannot write those sectors"


SCHEDULES = {
    "closed": repeat_on_another_connection,
    "open": repeat_on_another_connection,
    "merged": repeat_amid_neighbours,
    "werror": continue_after_the_error,
}

with Cluster(gateways=2, tcp=True) as c:
    if is_remote := sys.argv[1] in ("open", "werror"):
        expect_proxies(c)
    c.sh("volume", "create", "v", "--size", "16M")
    uri, others_uri = (c.attach("v", gateway, "--mode", "shared") for gateway in (0, 1))
    if is_remote:
        uri = (tunnel := Tunnel(uri)).uri
    SCHEDULES[sys.argv[1]](c, uri, other := Nbd(others_uri))
    verdict(other.read(0, 4096) != Y, "a repeated write took effect twice, over an acknowledged one")
