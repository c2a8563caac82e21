"""A live migration. The guest has moved, reads through the standby, and then sends its first write, and another read.

For three seconds, what the manager sends to the new host takes three seconds to arrive. Nothing is lost or reordered, no
node fails, and the network is perfect from then on. The write must end (P22, P41), and no correct node may be accused (P33).

With `control`, nothing is delayed.
"""

import queue
import socket
import time

from rig import Cluster, M, Nbd, say
from sharing_kit import IS_CONTROL, Background, main

DELAY = 0 if IS_CONTROL else 3


class Relay:
    """A way to a port, on which the answers that set out now take `delay` seconds."""

    def __init__(self, own_port, port):
        self.listener, self.port, self.delay = socket.create_server(("127.0.0.1", own_port)), port, 0
        Background(self.accept)

    def accept(self):
        while True:
            near, far = self.listener.accept()[0], socket.create_connection(("127.0.0.1", self.port))
            for source, target in [(near, far), (far, near)]:
                chunks = queue.Queue()
                Background(self.take, source, chunks, source is far)
                Background(self.give, target, chunks)

    def take(self, source, chunks, is_answer):
        try:
            while chunk := source.recv(65536):
                chunks.put((time.time() + self.delay * is_answer, chunk))
        finally:
            chunks.put(None)

    def give(self, target, chunks):
        for due, chunk in iter(chunks.get, None):
            time.sleep(max(0, due - time.time()))
            target.sendall(chunk)
        target.shutdown(socket.SHUT_WR)


def case():
    with Cluster(gateways=2, capacity=[96 * M] * 6) as c:
        relay = Relay(c.port + 50, c.port)
        c.kill("g1")
        c.edit("g1", lambda text: text.replace(f"127.0.0.1:{c.port}", f"127.0.0.1:{c.port + 50}"))
        c.start("g1")

        assert Nbd(c.volume("v", "16M")).write(0, b"A" * 4096) == 0
        uri = c.attach("v", 1, "--standby")
        writer, reader = Nbd(uri, timeout=150), Nbd(uri, timeout=150)
        assert reader.read(0, 4096) == b"A" * 4096
        time.sleep(0.3)

        relay.delay = DELAY
        write = Background(writer.write, M, b"B" * 4096)
        time.sleep(0.3)
        read = Background(reader.read, 0, 4096)
        time.sleep(2.7)
        relay.delay = 0

        if not write.ends_within(65):
            say("a later read ends:", Background(Nbd(uri).read, 0, 4096).ends_within(5))
            print(c.sh("status", check=False))
            return "the first write after a migration got no answer in 65 s, though every node is up and within reach"
        assert write.result == 0 and read.ends_within(10) and read.result == b"A" * 4096


main(case)
