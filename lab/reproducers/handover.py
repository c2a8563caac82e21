#!/usr/bin/env python3
"""A gateway hands its connections to a successor, and no client has to connect again.

usage: handover.py unix|tcp|tls | troubles | departed | kills

`unix`, `tcp` and `tls` replace a gateway several times under QEMU, fio, sharers and a stream of new connections.
`troubles` has successors that cannot take over, and clients that hold them up. `departed` moves the connection of a client
that has given it up. `kills` ends either process at each message of a handover.
"""

import fcntl
import os
import re
import select
import socket
import struct
import subprocess
import sys
import termios
import threading
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from doubts import has_doubt, is_shut_out
from releases import BLOCK, THIS, Guest, MixedCluster, connect
from rig import WRITE, Nbd, say
from tunnel import required_tls

# The kinds of messages between the two gateways.
HELLO, VOLUME, TAKEN, DONE = 0, 6, 7, 9


class Visitor(threading.Thread):
    """Connects again and again, and finds on each connection what it has written on the last."""

    def __init__(self, uri: str) -> None:
        super().__init__(daemon=True)
        self.uri, self.visits, self.stopping = uri, 0, threading.Event()
        self.start()

    def run(self) -> None:
        while not self.stopping.wait(0.002):
            disk = connect(self.uri, patience_seconds=0)
            with closing(disk.s):
                assert disk.read(0, 8) == struct.pack(">Q", self.visits)
                assert not disk.write(0, struct.pack(">Q", self.visits + 1))
            self.visits += 1

    def finish(self) -> None:
        assert self.is_alive(), "a new connection has failed"
        self.stopping.set()
        self.join()


def qemu_options(c: MixedCluster, uri: str) -> list[str]:
    """QEMU's own client, with no `reconnect-delay`."""
    if not (found := re.fullmatch(r"nbds://(.*):(\d+)/(\w+)", uri)):
        return ["-f", "raw", uri]
    Path(c.d, "ca-cert.pem").write_bytes(Path(c.d, "certificate.pem").read_bytes())
    credentials = f"tls-creds-x509,id=tls,dir={c.d},endpoint=client,verify-peer=off"
    image = f"driver=nbd,host={found[1]},port={found[2]},export={found[3]},tls-creds=tls"
    return ["--object", credentials, "--image-opts", image]


@contextmanager
def busy_qemu(c: MixedCluster, uri: str) -> Iterator[None]:
    """Keeps large and small writes in flight, reads them back, and asks for the block status."""
    qemu = subprocess.Popen(["qemu-io", *qemu_options(c, uri)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    stopping, failures = threading.Event(), []

    def work() -> None:
        assert qemu.stdin and qemu.stdout
        pattern = 0
        while not stopping.wait(0.01):
            pattern = pattern % 255 + 1
            ranges = ["0 512k", "1M 4k", "2M 100k"]
            commands = [*(f"aio_write -q -P {pattern} {it}" for it in ranges), "aio_flush"]
            for command in [*commands, *(f"read -q -P {pattern} {it}" for it in ranges), "alloc 0 4k"]:
                qemu.stdin.write(f"{command}\n")
                qemu.stdin.flush()
                # qemu-io takes one line for each prompt.
                output = ""
                while not output.endswith("qemu-io> ") and (letter := qemu.stdout.read(1)):
                    output += letter
                if not re.fullmatch(r"(4096/4096 bytes allocated .*\n)?qemu-io> ", output):
                    failures.append(output)
                    return

    with qemu:
        assert qemu.stdout and qemu.stdout.read(9) == "qemu-io> "
        worker = threading.Thread(target=work, daemon=True)
        worker.start()
        try:
            yield
        finally:
            stopping.set()
            worker.join()
    assert not failures and not qemu.returncode, failures


@contextmanager
def busy_fio(c: MixedCluster, uri: str) -> Iterator[None]:
    """Random writes at a depth of 16, which are verified as they go."""
    job = "--name=a --ioengine=nbd --rw=randwrite --bs=4k --iodepth=16 --size=8M --verify=crc32c --verify_backlog=256"
    words = ["fio", "--thread", *job.split(), "--rate_iops=2000", "--time_based", "--runtime=900", f"--uri={uri}"]
    connections = c.metric(0, "connections")
    with subprocess.Popen(words, cwd=c.d, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as fio:
        try:
            c.wait(lambda: c.metric(0, "connections") > connections)
            yield
            is_running = fio.poll() is None
        finally:
            fio.terminate()
        output = fio.communicate()[0]
    assert is_running and "err= 0" in output, output


def start_sharers(c: MixedCluster) -> list[Guest]:
    c.sh("volume", "create", "shared", "--size", "16M")
    uris = [c.attach("shared", gateway, "--mode", "shared") for gateway in (0, 1)]
    return [Guest(uris[index], 256 * index, uris[1 - index], reconnects=False) for index in (0, 1)]


def under_load(transport: str) -> None:
    with MixedCluster(gateways=2, tcp=transport != "unix") as c:
        if transport == "tls":
            c.edit("g0", lambda text: f"{required_tls(c.d)}\n{text}")
            c.restart("g0", THIS)
        guests = [Guest(c.volume("own", "16M"), reconnects=False), *start_sharers(c)]
        # fio has no way to trust a certificate.
        load = busy_qemu if transport == "tls" else busy_fio
        with busy_qemu(c, c.volume("qemu", "16M")), load(c, c.volume("deep", "16M")):
            visitor = Visitor(c.volume("visited", "1M"))
            for _ in range(4):
                for guest in guests:
                    guest.await_progress()
                    guest.longest_seconds = 0
                c.hand_over("g0", THIS)
                for guest in guests:
                    guest.await_progress()
                assert c.metric(0, "inherited_connections_total") >= 5
                say("the longest requests took", [round(1000 * guest.longest_seconds) for guest in guests], "ms")
            visitor.finish()
        for guest in guests:
            guest.finish()
        assert "shut out" not in c.log("g0") + c.log("g1")
        say(f"ok; {visitor.visits} new connections meanwhile")


def fails_to_take_over(c: MixedCluster, setting: str, text: str) -> None:
    original = Path(c.config("g0")).read_text()
    c.edit("g0", lambda it: f"{setting}\n{it}")
    c.fails(THIS, text, *c.command("g0")[1:], "--take-over", "--detach")
    c.edit("g0", lambda _: original)


def troubles() -> None:
    with MixedCluster(gateways=2) as c, socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind(f"{c.d}/notify")
        os.environ["NOTIFY_SOCKET"] = f"{c.d}/notify"
        c.stop("g0")
        fails_to_take_over(c, "", "none runs with the `state_dir`")
        c.start("g0")
        guest = Guest(uri := c.volume("own", "16M"), reconnects=False)
        fails_to_take_over(c, "workers = 0", "`workers` must be")
        fails_to_take_over(c, 'unix_socket = "other"', "`unix_socket` can change only in a restart")
        guest.await_progress()

        # Without a manager, no volume could be opened again.
        c.stop("manager")
        successor = c.start_successor("g0", THIS)
        c.wait(lambda: "the handover waits for own" in c.log("g0"))
        guest.await_progress()
        c.start("manager")
        c.await_successor("g0", successor)
        assert f"MAINPID={successor.pid}".encode() in iter(lambda: systemd.recv(99), None)
        say("a successor that cannot take over costs nothing")

        # A client that stops amid a write holds up only its own volume.
        slow = connect(c.volume("slow", "1M"))
        slow.s.sendall(Nbd.head(WRITE, 0, BLOCK) + b"s" * 100)
        c.wait(lambda: not unread_bytes(slow))
        successor = c.start_successor("g0", THIS)
        c.wait(lambda: "the handover waits for slow" in c.log("g0"))
        guest.await_progress()
        late = connect(uri)
        assert len(late.read(0, BLOCK)) == BLOCK
        slow.s.sendall(b"s" * (BLOCK - 100))
        c.await_successor("g0", successor)
        assert not slow.reply()[0] and slow.read(0, BLOCK) == b"s" * BLOCK

        # The first writer keeps its place, even if another process is the first to write after the move.
        guest.finish()
        c.hand_over("g0", THIS)
        second = subprocess.run(["qemu-io", "-f", "raw", uri, "-c", "write 0 4k"], capture_output=True, text=True, check=False)
        assert "Operation not permitted" in second.stdout, second
        say("a slow client, a late one and the one writer keep their places")

        # A reply that is unread at the move is in doubt until it has been read, and no longer.
        c.sh("volume", "create", "shared", "--size", "1M")
        sharer = connect(c.attach("shared", 0, "--mode", "shared"))
        for reads_reply in (True, False):
            sharer.s.sendall(Nbd.head(WRITE, 0, BLOCK) + b"d" * BLOCK)
            sharer.s.recv(16, socket.MSG_PEEK)
            c.hand_over("g0", THIS)
            assert has_doubt(c) and not is_shut_out(c, "shared")
            if reads_reply:
                assert not sharer.reply()[0]
                c.wait(lambda: not has_doubt(c))
        sharer.s.close()
        c.wait(lambda: is_shut_out(c, "shared"))
        say("ok; a doubt moves with its connection")


def unread_bytes(disk: Nbd) -> int:
    return struct.unpack("i", fcntl.ioctl(disk.s, termios.TIOCOUTQ, bytes(4)))[0]


class Relay:
    """Stands between a gateway and its successor, and passes their messages on one at a time."""

    def __init__(self, c: MixedCluster) -> None:
        door = next(Path(c.d, "g0").rglob("handover"))
        directory = os.open(door.parent, os.O_RDONLY)
        path = f"/proc/self/fd/{directory}/handover"
        self.to_predecessor = socket.socket(socket.AF_UNIX)
        self.to_predecessor.connect(path)
        door.rename(door.with_name("aside"))
        with socket.socket(socket.AF_UNIX) as listener:
            listener.bind(path)
            listener.listen()
            self.successor = c.start_successor("g0", THIS)
            self.to_successor = listener.accept()[0]
        door.with_name("aside").rename(door)
        os.close(directory)

    def take(self) -> tuple[socket.socket, bytes, list[int]]:
        """The next message: where it is going, its bytes and its descriptors."""
        source = select.select([self.to_predecessor, self.to_successor], [], [], 120)[0][0]
        first, descriptors, _, _ = socket.recv_fds(source, 1, 253)
        length = source.recv(4, socket.MSG_WAITALL)
        body = source.recv(int.from_bytes(length, "little"), socket.MSG_WAITALL)
        return self.to_successor if source is self.to_predecessor else self.to_predecessor, first + length + body, descriptors

    @staticmethod
    def give(target: socket.socket, message: bytes, descriptors: list[int]) -> None:
        with suppress(BrokenPipeError):
            socket.send_fds(target, [message[:1]], descriptors)
            target.sendall(message[1:])
        for descriptor in descriptors:
            os.close(descriptor)

    def pass_until(self, kind: int) -> tuple[socket.socket, bytes, list[int]]:
        while (message := self.take())[1][5] != kind:
            self.give(*message)
        return message

    def close(self) -> None:
        self.to_predecessor.close()
        self.to_successor.close()


def departed() -> None:
    """A client has given up one connection with a write unread in it, and has since written the block on another."""
    with MixedCluster() as c:
        uri = c.volume("v", "1M")
        for is_old_first in (True, False):
            old, new = [connect(uri), connect(uri)][:: 1 if is_old_first else -1]
            assert not old.write(0, b"a" * BLOCK) and not new.write(0, b"n" * BLOCK)
            relay = Relay(c)
            held = relay.pass_until(VOLUME)
            # A proxy, or the network, has held this copy back.
            old.s.sendall(Nbd.head(WRITE, 0, BLOCK) + b"o" * BLOCK)
            old.s.close()
            relay.give(*held)
            relay.give(*relay.pass_until(DONE))
            assert c.p["g0"].wait() == 0
            relay.close()
            c.p["g0"] = relay.successor
            c.wait(lambda: "taken over" in c.log("g0") and is_serving_metrics(c) and c.metric(0, "connections") == 1)
            assert new.read(0, BLOCK) == b"n" * BLOCK
            new.s.close()
        say("ok; the departed connection's write has not landed")


def is_serving_metrics(c: MixedCluster) -> bool:
    with suppress(OSError):
        return c.metric(0, "connections") >= 0
    return False


def kill_at(c: MixedCluster, victim: str, step: int, only_before: int | None = None) -> bool:
    """Kills one process as the message with this number is on its way. Returns false once no later step is left."""
    failures = c.log("g0").count("has not taken over")
    relay = Relay(c)
    for _ in range(step):
        relay.give(*relay.take())
    message = relay.take()
    kind = message[1][5]
    dead, alive = (relay.successor, c.p["g0"]) if victim == "successor" else (c.p["g0"], relay.successor)
    dead.kill()
    dead.wait()
    relay.give(*message)
    relay.close()
    say(f"killed the {victim} at message {step}, of kind {kind}")

    c.p["g0"] = alive
    if victim == "successor":
        c.wait(lambda: c.log("g0").count("has not taken over") > failures or alive.poll() is not None)
    elif kind == HELLO:
        alive.wait()
    if alive.returncode is not None:
        # Once the last volume has moved, or before the two have met, this is a crash of the only gateway.
        assert kind in (HELLO, TAKEN, DONE)
        c.start("g0")
    c.wait(lambda: is_serving_metrics(c))
    return kind not in (DONE, only_before)


def kills() -> None:
    with MixedCluster(gateways=2) as c:
        # Until the successor has taken the first volume, its death costs no connection, not even a busy sharer's.
        guests = start_sharers(c)
        uris = [c.volume(name, "16M") for name in ("first", "second")]
        guests += [Guest(uri, reconnects=False) for uri in uris]
        for _ in range(2):
            step = 0
            while kill_at(c, "successor", step, only_before=VOLUME):
                step += 1
            for guest in guests:
                guest.await_progress()
            if len(guests) > 2:
                guests.pop(0).finish()
                guests.pop(0).finish()
                assert not is_shut_out(c, "shared")
                c.sh("volume", "detach", "shared")

        # Any other death is no worse than a crash.
        for guest in guests:
            guest.reconnects = True
        for victim in ("successor", "predecessor"):
            step, has_more = 0, True
            while has_more:
                has_more = kill_at(c, victim, step)
                for guest in guests:
                    guest.await_progress()
                step += 1
        for guest in guests:
            guest.finish()
        say("ok; no acknowledged write is lost")


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["unix" | "tcp" | "tls" as transport]:
            under_load(transport)
        case ["troubles" | "departed" | "kills" as name]:
            {"troubles": troubles, "departed": departed, "kills": kills}[name]()
        case _:
            sys.exit(__doc__)
