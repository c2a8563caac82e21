"""`server remove` waits until its groups' clients have heard that it has left (OPERATING, "retire a disk"; help).

1. A guest runs on a clone, whose own six servers are others than its image's six.
2. Its gateway is cut off from the manager. Reads go on, as promised (P43).
3. The admin retires the image's servers one by one, with `drain` and `remove`, and stops each only if that succeeds.
4. The guest must still read.

With `--control` the guest runs on the image itself. The first `remove` then waits, so no server is stopped.
"""

import contextlib
import socket
import threading
import time

from operator_kit import IS_CONTROL, Site, main, pattern, read
from rig import M, Nbd, say


class Relay:
    """Passes connections on to another port, until it is cut."""

    def __init__(self, port, target):
        self.target, self.sockets = target, [socket.create_server(("127.0.0.1", port))]
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                pair = self.sockets[0].accept()[0], socket.create_connection(("127.0.0.1", self.target))
                self.sockets += pair
                for ends in pair, pair[::-1]:
                    threading.Thread(target=self._pump, args=ends, daemon=True).start()

    @staticmethod
    def _pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)

    def cut(self):
        for it in self.sockets:
            with contextlib.suppress(OSError):
                it.shutdown(socket.SHUT_RDWR)


def play():
    with Site(servers=12) as c:
        relay, data = Relay(c.port + 55, c.port), pattern(0, 4 * M)
        c.stop("g0")
        c.edit("g0", lambda text: text.replace(f":{c.port}", f":{c.port + 55}"))
        c.start("g0")
        assert not Nbd(c.volume("image", "4M")).write(0, data)
        c.sh("volume", "detach", "image")
        c.sh("snap", "create", "image@v1")
        retired = [it["name"] for it in c.ask("server", "list") if it["groups"]]
        c.sh("volume", "clone", "image@v1", "web")
        assert all(it["groups"] == 1 for it in c.ask("server", "list"))
        for index in range(12, 18):
            c.add_server(index)
        uri = c.attach("image" if IS_CONTROL else "web")
        assert read(uri, 0, 4096) == data[:4096]
        c.wait_ok()
        # The gateway's next watch tells the manager which record it has.
        time.sleep(12)

        relay.cut()
        stopped = []
        for name in retired:
            c.sh("server", "drain", name)
            status, text = c.run("server", "remove", name, timeout=10)
            say(status, text)
            if status:
                break
            c.wait(lambda name=name: not c.server(name))
            c.kill(name)
            stopped.append(name)
        if stopped:
            got = read(uri, 0, 4 * M, 20)
            outcome = "work" if got == data else f"give {got[:30]}"
            return f"{stopped} were removed though the clone's host had not heard, and its guest's reads {outcome}"


main(play)
