#!/usr/bin/env python3
"""The servers of one rack read their links slowly, but never stop. The gateway must stay within `memory_bytes`.

Each group has only one member in that rack, so the guests' writes go on without it, and its pieces pile up in the gateway.
They do so only if the guests write faster than the rack reads. That depends on the machine, so this is not among the cases.
With `stalled`, the rack reads nothing at all, which is the control. It uses 80 ports.
"""

import contextlib

from rig import *

FAST, SLOW, WORKERS, LIMIT = 5, 15, 4, 800
BYTES_PER_SECOND, GUEST_BYTES = M // 4, 12 << 30
is_slow = threading.Event()


class SlowRack(Cluster):
    def token(self, role, name, *rest):
        is_in_rack = role == "server" and int(name[1:]) < SLOW
        return super().token(role, name, *(["--rack", "slow"] if is_in_rack else rest))


def pump(source, sink, is_throttled):
    with source, sink, contextlib.suppress(OSError):
        while data := source.recv(16 << 10):
            sink.sendall(data)
            if is_throttled and is_slow.is_set():
                time.sleep(3600 if "stalled" in sys.argv else len(data) / BYTES_PER_SECOND)


def relay(port, servers_port):
    listener = socket.create_server(("127.0.0.1", port))
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 10)
    # With loopback's large segments, the gateway's kernel would take data in rare bursts, and the link would count as stalled.
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 536)
    while True:
        client = listener.accept()[0]
        with contextlib.suppress(OSError):
            server = socket.create_connection(("127.0.0.1", servers_port))
            for ends in (client, server, True), (server, client, False):
                threading.Thread(target=pump, args=ends, daemon=True).start()


with SlowRack(servers=FAST + SLOW, gateway_toml=f"memory_bytes = {LIMIT * M}\nworkers = {WORKERS}") as c:
    for index in range(SLOW):
        name, port = f"s{index}", c.port + 60 + index
        threading.Thread(target=relay, args=(port, c.port + 10 + index), daemon=True).start()
        c.kill(name)
        c.edit(name, lambda text: f'advertise = "127.0.0.1:{port}"\n' + re.sub(r"(?m)^advertise.*", "", text))
        c.start(name)
    c.sh("status", "--wait-ok", 120)

    uris = [c.volume(f"guest{index}", "4M") for index in range(SLOW)]
    guests = [Nbd(uri) for uri in uris for _ in range(WORKERS)]
    c.sh("status", "--wait-ok", 120)
    is_slow.set()

    data, written = os.urandom(M), 0
    while written < GUEST_BYTES and c.rss("g0") <= LIMIT:
        for index, guest in enumerate(guests):
            guest.s.sendall(Nbd.head(WRITE, index % WORKERS * M, M) + data)
        assert not any(guest.reply()[0] for guest in guests)
        written += len(guests) * M
    rss = c.rss("g0")
    verdict(rss > LIMIT, f"the gateway exceeds memory_bytes: it has {rss} MiB, of {LIMIT}, after {written // M} MiB of writes")
