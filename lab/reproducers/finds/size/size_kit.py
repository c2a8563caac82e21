"""A cluster in which one node's link to the servers can be slow. Nothing is lost or reordered."""

import os
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from outcome import playing
from rig import Cluster, M


def run(main, text):
    with playing():
        bad = main("control" in sys.argv)
    print("DEFECT:" if bad else "ok; not seen:", text, flush=True)
    os._exit(int(bool(bad)))


def each(work, items, threads=8):
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(work, items))


def setting(name, default):
    return type(default)(os.environ.get(name, default))


class Wire:
    """Carries `rate` bytes a second in all, or any amount while that is None."""

    def __init__(self):
        self.rate, self.free_at, self.carried, self.lock = None, 0, 0, threading.Lock()

    def carry(self, length):
        with self.lock:
            self.carried += length
            if not self.rate:
                return
            self.free_at = max(self.free_at, time.time() - 0.05) + length / self.rate
            wait = self.free_at - time.time()
        time.sleep(max(wait, 0))


class SlowNode(Cluster):
    """What the node `slow` gets from servers goes over the wire `down`, and what it sends them over `up`."""

    def __init__(self, slow, **options):
        self.slow, self.down, self.up = slow, Wire(), Wire()
        super().__init__(**options)

    def limit(self, megabits):
        self.down.rate = self.up.rate = megabits and megabits * 1e6 / 8
        self.down.carried = self.up.carried = 0

    def _add_server(self, index, capacity):
        name, outer, inner = f"s{index}", self.port + 10 + index, self.port + 50 + index
        listener = socket.create_server(("127.0.0.1", outer))
        threading.Thread(target=self._accept, args=(listener, inner), daemon=True).start()
        addresses = ["--listen", f"127.0.0.1:{inner}", "--metrics", self._address(30 + index)]
        token = self.token("server", name, "--rack", f"r{index}")
        self.sh("join", token, "--dir", self.d, "--data-dir", f"{self.d}/disk{index}", *addresses)
        store = f"[store]\ncache_bytes = {64 * M}\ncapacity_bytes = {capacity}\n"
        self.edit(name, lambda text: f'advertise = "127.0.0.1:{outer}"\n{text}\n{store}')
        self.start(name)

    def _is_slow(self, port):
        with open("/proc/net/tcp") as file:
            rows = [line.split() for line in file]
        sockets = {f"socket:[{row[9]}]" for row in rows if row[1].endswith(f":{port:04X}")}
        folder = f"/proc/{self.p[self.slow].pid}/fd" if self.slow in self.p else None
        for name in os.listdir(folder) if folder else []:
            try:
                if os.readlink(f"{folder}/{name}") in sockets:
                    return True
            except OSError:
                pass
        return False

    def _accept(self, listener, port):
        while True:
            near, (_, near_port) = listener.accept()
            try:
                wires = (self.up, self.down) if self._is_slow(near_port) else (None, None)
                far = socket.create_connection(("127.0.0.1", port))
            except OSError:
                near.close()
                continue
            for source, sink, wire in zip((near, far), (far, near), wires):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                if wire:
                    source.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
                threading.Thread(target=self._pump, args=(source, sink, wire), daemon=True).start()

    @staticmethod
    def _pump(source, sink, wire):
        try:
            while data := source.recv(64 << 10 if wire else M):
                if wire:
                    wire.carry(len(data))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            source.close()
            sink.close()
