"""A TCP proxy that leaves a client in doubt about its first write."""

import socket
import threading
from contextlib import suppress

from rig import WRITE, Nbd


class Proxy:
    """Drops the replies on its first connection once that has carried a request other than a read, and passes no hang-up of it on.

    The first `spared` such requests do not count.
    """

    def __init__(self, port: int, spared: int = 0) -> None:
        self.spared = spared
        self.port, self.listener = port, socket.create_server(("127.0.0.1", 0))
        self.is_muted, self.may_reconnect = threading.Event(), threading.Event()
        self.clients: list[socket.socket] = []
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        while True:
            self.clients.append(client := self.listener.accept()[0])
            gateway = socket.create_connection(("127.0.0.1", self.port))
            self.clients.append(gateway)
            is_first = len(self.clients) == 2
            threading.Thread(target=self.requests, args=(client, gateway), daemon=True).start()
            threading.Thread(target=self.replies, args=(gateway, client, is_first), daemon=True).start()
            self.may_reconnect.wait()

    def requests(self, client: socket.socket, gateway: socket.socket) -> None:
        with suppress(OSError):
            while data := client.recv(1 << 16):
                if (at := data.find(Nbd.head(WRITE, 0, 0)[:4])) >= 0 and data[at + 6 : at + 8] != bytes(2):
                    self.spared -= 1
                    if self.spared < 0:
                        self.is_muted.set()
                gateway.sendall(data)

    def replies(self, gateway: socket.socket, client: socket.socket, is_first: bool) -> None:
        with suppress(OSError):
            while data := gateway.recv(1 << 16):
                if not (is_first and self.is_muted.is_set()):
                    client.sendall(data)
            if not is_first:
                client.shutdown(socket.SHUT_RDWR)

    def cut(self) -> None:
        """Hangs up on the latest client alone, and lets it connect again."""
        client = self.clients[-2]
        self.may_reconnect.set()
        with suppress(OSError):
            client.shutdown(socket.SHUT_RDWR)
