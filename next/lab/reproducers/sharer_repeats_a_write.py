#!/usr/bin/env python3
"""A sharer's client repeats a write of X by itself, after another sharer has read X and written Y. Y must stay.

  closed  It has two connections that write, though it is told to use one. It closes the first, and repeats X on the second.
  open    The same, but the gateway has not seen the first one end.
  werror  It is a QEMU with `werror=stop`, whose connection is cut before the reply. It must stop at the error, with Y
          in place, and is then told to continue.
"""

from muting_proxy import Proxy
from rig import *

X, Y = b"X" * 4096, b"Y" * 4096


def repeat_on_another_connection(c: Cluster, uri: str, other: Nbd) -> None:
    assert subprocess.run(["nbdinfo", "--can", "multi-conn", uri]).returncode == 2, "several are allowed"
    first, second = Nbd(uri), Nbd(uri)
    assert second.write(4096, b"A" * 4096) == 0
    first.s.sendall(Nbd.head(WRITE, 0, 4096) + X)
    c.wait(lambda: other.read(0, 4096) == X)
    assert other.write(0, Y) == 0
    if "closed" in sys.argv:
        first.s.shutdown(socket.SHUT_WR)
        while first.s.recv(4096):
            pass
    second.write(0, X)
    assert second.write(4096, b"B" * 4096) == 0


def continue_after_the_error(c: Cluster, uri: str, other: Nbd) -> None:
    """The guest only halts. QEMU's test protocol drives its IDE disk, and its monitor reads the state."""
    proxy = Proxy(c.port + 3)
    uri = uri.replace(f":{proxy.port}/", f":{proxy.listener.getsockname()[1]}/")
    with open(bios := f"{c.d}/bios", "wb") as file:
        file.write(b"\xf4" * 65536)
    (ports, ports_end), (monitor, monitor_end) = socket.socketpair(), socket.socketpair()
    words = f"""qemu-system-x86_64 -accel tcg -nodefaults -display none -bios {bios} -qtest-log /dev/null
        -chardev socket,id=qtest,fd={ports_end.fileno()} -qtest chardev:qtest
        -chardev socket,id=monitor,fd={monitor_end.fileno()} -mon monitor,mode=control
        -drive file={uri},file.reconnect-delay=86400,format=raw,if=ide,werror=stop""".split()
    qemu = subprocess.Popen(words, pass_fds=[ports_end.fileno(), monitor_end.fileno()])
    ports.settimeout(60)
    monitor.settimeout(60)
    port_replies, monitor_replies = ports.makefile(), monitor.makefile()

    def port(line: str) -> str:
        ports.sendall(f"{line}\n".encode())
        return port_replies.readline().split()[-1]

    def ask(command: str) -> dict:
        monitor.sendall(json.dumps({"execute": command}).encode())
        return next(it["return"] for it in map(json.loads, monitor_replies) if "return" in it)

    def is_idle() -> bool:
        return not int(port("inb 0x1f7"), 16) & 0x80

    try:
        ask("qmp_capabilities")
        # SET MULTIPLE and WRITE MULTIPLE, of eight sectors at the start of the disk.
        for command in 0xC6, 0xC5:
            for offset, value in enumerate([8, 0, 0, 0, 0xE0, command]):
                port(f"outb {0x1F2 + offset} {value}")
        for _ in range(1024):
            port("outl 0x1f0 0x58585858")

        c.wait(lambda: other.read(0, 4096) == X)
        assert other.write(0, Y) == 0
        proxy.cut()
        c.wait(lambda: ask("query-status")["status"] == "io-error")
        assert other.read(0, 4096) == Y
        ask("cont")
        c.wait(lambda: is_idle() or ask("query-status")["status"] == "io-error")
        assert is_idle(), "the guest cannot go on after its error"
    finally:
        qemu.kill()


with Cluster(gateways=2, tcp=True, direct="werror" not in sys.argv) as c:
    c.sh("volume", "create", "v", "--size", "16M")
    uri, other = c.attach("v", 0, "--mode", "shared"), Nbd(c.attach("v", 1, "--mode", "shared"))
    (continue_after_the_error if "werror" in sys.argv else repeat_on_another_connection)(c, uri, other)
    verdict(other.read(0, 4096) != Y, "a repeated write took effect twice, over an acknowledged one")
