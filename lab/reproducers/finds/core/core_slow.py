"""A cluster whose servers answer through relays that share one link of a given speed. Nothing is lost or reordered."""

import socket
import threading
import time

from rig import Cluster, M


class Link:
    """A wire that carries `rate` bytes a second in all, or any amount while that is None."""

    def __init__(self):
        self.rate, self.free_at, self.carried, self.lock = None, 0, 0, threading.Lock()

    def carry(self, length):
        with self.lock:
            self.carried += length
            if not self.rate:
                return
            self.free_at = max(self.free_at, time.time() - 0.02) + length / self.rate
            wait = self.free_at - time.time()
        time.sleep(max(wait, 0))


class SlowCluster(Cluster):
    """`down` is the wire from the servers, and `up` that to them. The manager is reached directly."""

    def __init__(self, **options):
        self.down, self.up = Link(), Link()
        super().__init__(**options)

    def _add_server(self, index, capacity):
        name, outer, inner = f"s{index}", self.port + 10 + index, self.port + 50 + index
        listener = socket.create_server(("127.0.0.1", outer))
        threading.Thread(target=self._accept, args=(listener, inner), daemon=True).start()
        addresses = ["--listen", f"127.0.0.1:{inner}", "--metrics", self._address(30 + index)]
        token = self.token("server", name, "--rack", f"r{index}")
        self.sh("join", token, "--dir", self.d, "--data-dir", f"{self.d}/disk{index}", *addresses)
        store = f"[store]\ncache_bytes = {64 * M}\ncapacity_bytes = {capacity or 128 * M}\n"
        self.edit(name, lambda text: f'advertise = "127.0.0.1:{outer}"\n{text}\n{store}')
        self.start(name)

    def _accept(self, listener, port):
        while True:
            near = listener.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", port))
            except OSError:
                near.close()
                continue
            for source, sink, link in (near, far, self.up), (far, near, self.down):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._pump, args=(source, sink, link), daemon=True).start()

    @staticmethod
    def _pump(source, sink, link):
        try:
            while data := source.recv(32 << 10):
                link.carry(len(data))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            source.close()
            sink.close()
