"""After `status --wait-ok`, a running holder must read without any 2f servers (P28, P104).

1. s0 is cut off, and misses a write. (It is paused, and a relay before it closes its connections.)
2. The admin starts `status --wait-ok`, which waits for s0.
3. The manager restarts, and s0 goes on. The command succeeds.
4. s1 and s2 are stopped, and the guest must read the write.

With `control` the manager does not restart.
"""

import os
import re
import socket
import subprocess
import threading
import time

from disks_kit import IS_CONTROL, main, pattern, servers, stop, within
from rig import Cluster, M, Nbd, say

PATIENCE_SECONDS = int(os.environ.get("PATIENCE", "75"))


class Relay:
    """Passes bytes on unchanged, and ends every connection that has any while `is_cut`."""

    def __init__(self, port, upstream):
        self.listener, self.upstream, self.is_cut = socket.create_server(("127.0.0.1", port)), upstream, False
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            try:
                near, far = self.listener.accept()[0], socket.create_connection(("127.0.0.1", self.upstream))
            except OSError:
                continue
            for ends in (near, far), (far, near):
                threading.Thread(target=self.pump, args=ends, daemon=True).start()

    def pump(self, source, sink):
        try:
            while (data := source.recv(1 << 16)) and not self.is_cut:
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)
            source.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def play():
    with Cluster(capacity=[256 * M] * 6) as c:
        relay = Relay(c.port + 50, c.port + 10)
        stop(c, "s0")
        c.edit("s0", lambda text: f'advertise = "127.0.0.1:{c.port + 50}"\n' + re.sub(r"(?m)^advertise.*", "", text))
        c.start("s0")
        c.wait(lambda: servers(c)["s0"]["address"].endswith(str(c.port + 50)))
        uri, data = c.volume("v", "256M"), pattern("v", M)
        disk = Nbd(uri)
        assert not disk.write(M, data)
        c.sh("status", "--wait-ok", 60)

        relay.is_cut = True
        c.pause("s0")
        c.wait(lambda: "s0" not in c.servers_up())
        assert not disk.write(0, data)

        waiting = subprocess.Popen(
            ["stonework", "status", "--wait-ok", "60"], env=c.env(), stdout=subprocess.PIPE, text=True
        )
        time.sleep(1)
        if not IS_CONTROL:
            stop(c, "manager")
            c.start("manager")
        relay.is_cut = False
        c.resume("s0")
        say(waiting.communicate()[0])
        assert waiting.returncode == 0
        say(c.sh("server", "list"))

        stop(c, "s1")
        stop(c, "s2")
        if within(PATIENCE_SECONDS, uri, lambda disk: disk.read(0, M)) != data:
            return f"`--wait-ok` succeeded, and with 2f servers down an earlier write cannot be read in {PATIENCE_SECONDS} s"


main(play)
