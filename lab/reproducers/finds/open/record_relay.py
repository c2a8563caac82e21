"""A TCP relay that can be cut, to stand between a gateway and the manager."""

import re
import socket
import threading
from contextlib import suppress


class Relay:
    def __init__(self, port):
        self.target, self.listener = ("127.0.0.1", port), socket.create_server(("127.0.0.1", 0))
        self.address, self.sockets, self.is_cut = f"127.0.0.1:{self.listener.getsockname()[1]}", [], False
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        while True:
            near = self.listener.accept()[0]
            try:
                if self.is_cut:
                    raise OSError
                far = socket.create_connection(self.target)
            except OSError:
                near.close()
                continue
            self.sockets += [near, far]
            for ends in ((near, far), (far, near)):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._copy, args=ends, daemon=True).start()

    @staticmethod
    def _copy(source, sink):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def cut(self):
        self.is_cut = True
        for end in self.sockets:
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def heal(self):
        self.is_cut = False


def relay_to_the_manager(cluster, gateway):
    """Restarts a gateway of rig.py's cluster, so that it reaches the manager through a relay."""
    relay = Relay(cluster.port)
    cluster.kill(gateway)
    cluster.edit(gateway, lambda text: re.sub(rf"127\.0\.0\.1:{cluster.port}\b", relay.address, text))
    cluster.start(gateway)
    return relay
