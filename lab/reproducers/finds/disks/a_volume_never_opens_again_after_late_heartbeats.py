"""A late message must not make intact disks count as lost (P1, P8, P22). No disk is touched, and nobody lies.

1. A guest writes.
2. The network from three servers to the manager stalls for about three seconds, with a heartbeat of each on its way.
   That is the first after a restart, since the manager refuses a late one that has only changes.
3. Meanwhile those servers and the gateway are killed, and the servers are started again. The manager admits them.
4. The heartbeats of the dead processes arrive, as TCP's retransmissions do. The gateway is started.
5. The guest must read its data.

With `control`, the stalled heartbeats are lost instead. With `two`, only two servers are restarted.

With `kernel` (needs root and nft) there is no relay. In a network namespace of the script's own, packets to the manager are
dropped for about two seconds, in which all servers restart and the gateway dies. Linux's own retransmissions do the rest.
"""

import os
import socket
import subprocess
import sys
import threading
import time

from disks_kit import IS_CONTROL, admin, main, pattern, stop, within
from rig import Cluster, M, Nbd, say

RESTARTED = ["s0", "s1", "s2"][: 2 if "two" in sys.argv else 3]
PATIENCE_SECONDS = int(os.environ.get("PATIENCE", "75"))


class Relay:
    """Passes bytes on unchanged. `stall` holds back all but the hello of the next connections."""

    def __init__(self, port, upstream):
        self.listener, self.upstream = socket.create_server(("127.0.0.1", port)), upstream
        self.gates, self.held, self.loses = [], 0, False
        self.to_stall = 0
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            try:
                near, far = self.listener.accept()[0], socket.create_connection(("127.0.0.1", self.upstream))
            except OSError:
                continue
            gate = threading.Event()
            if self.to_stall:
                self.to_stall -= 1
                far.sendall(near.recv(1 << 16))
            else:
                gate.set()
            self.gates.append(gate)
            for ends in (near, far, gate), (far, near, None):
                threading.Thread(target=self.pump, args=ends, daemon=True).start()

    def pump(self, source, sink, gate):
        try:
            while data := source.recv(1 << 16):
                if gate and not gate.is_set():
                    self.held += 1
                    gate.wait()
                    if self.loses:
                        break
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    def stall(self):
        self.to_stall = len(RESTARTED)

    def release(self, loses):
        self.loses = loses
        for gate in self.gates:
            gate.set()


def install_relay(c):
    relay = Relay(c.port + 50, c.port)
    for name in RESTARTED:
        stop(c, name)
        c.edit(name, lambda text: text.replace(f'"127.0.0.1:{c.port}"', f'"127.0.0.1:{c.port + 50}"'))
        c.start(name)
    c.wait(lambda: len(relay.gates) >= len(RESTARTED) and len(c.servers_up()) == 6)
    return relay


def restart(c, names):
    for name in *names, "g0":
        c.kill(name)
    for name in names:
        c.start(name)


def stall_in_relay(c, relay):
    relay.stall()
    restart(c, RESTARTED)
    c.wait(lambda: relay.held >= len(RESTARTED))
    time.sleep(0.5)
    for name in RESTARTED:
        c.kill(name)
        c.start(name)
    time.sleep(1.5)
    relay.release(loses=IS_CONTROL)


def stall_in_kernel(c):
    rule = f"table ip cut {{ chain cut {{ type filter hook input priority 0; tcp dport {c.port} drop; }}; }}"
    subprocess.run(["nft", "-f", "-"], input=rule, text=True, check=True)
    time.sleep(0 if IS_CONTROL else float(os.environ.get("CUT", "1.9")))
    names = [f"s{index}" for index in range(6)]
    for name in *names, "g0":
        c.kill(name)
    subprocess.run(["nft", "delete table ip cut"], check=True)
    time.sleep(2 * IS_CONTROL)
    for name in names:
        c.start(name)


def play():
    with Cluster(capacity=[256 * M] * 6) as c:
        relay = None if "kernel" in sys.argv else install_relay(c)

        old, new = pattern("old", 4 * M), pattern("new", 4096)
        assert not Nbd(c.volume("v", "16M")).write(0, old)
        c.sh("volume", "detach", "v")
        c.sh("status", "--wait-ok", 60)
        uri = c.attach("v")
        assert not Nbd(uri).write(len(old), new)
        c.sh("status", "--wait-ok", 60)
        time.sleep(0.3)

        stall_in_relay(c, relay) if relay else stall_in_kernel(c)
        time.sleep(2)
        c.start("g0")

        data = within(PATIENCE_SECONDS, uri, lambda disk: disk.read(0, len(old + new)))
        say(admin(c, "status")[1])
        assert len(c.servers_up()) == 6
        if data is None:
            return f"all six servers are up, no disk was touched, and the volume cannot be read in {PATIENCE_SECONDS} s"
        return data != old + new and "the volume has lost acknowledged data"


if "kernel" in sys.argv and not os.environ.get("HAS_OWN_NETWORK"):
    if subprocess.run(["unshare", "-n", "true"], check=False).returncode:
        sys.exit(2)
    command = ["unshare", "-n", "sh", "-c", 'ip link set lo up; exec "$@"', "sh", sys.executable, *sys.argv]
    os.execvpe("unshare", command, {**os.environ, "HAS_OWN_NETWORK": "1"})
main(play)
