"""Once volumes have many snapshots, a manager that serves well can never read its state from etcd again.

usage: no_manager_can_read_a_large_state_from_etcd.py [control]

128 volumes have 256 snapshots each, which makes a state of about 30 MB. The manager reaches etcd at 100 Mbit/s, and all
settings are the defaults. It serves commands. Once it has been restarted, it must lead again (P54), and `manager backup`
must work (P88). The whole state takes under four seconds at that rate.

With `control` the link has no limit.
"""

import os
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from restore_kit import CONTROL, Site, main
from rig import M, Nbd, say

VOLUMES, SET_VOLUMES, SNAPSHOTS = 128, 32, 256
BYTES_PER_SECOND = 100e6 / 8


class Link(threading.Thread):
    """A TCP relay, which keeps each direction of each connection to a rate once `is_limited` is set."""

    def __init__(self, port, upstream):
        super().__init__(daemon=True)
        self.listener, self.upstream, self.is_limited = socket.create_server(("127.0.0.1", port)), upstream, False
        self.start()

    def run(self):
        while True:
            near = self.listener.accept()[0]
            with suppress(OSError):
                far = socket.create_connection(("127.0.0.1", self.upstream))
                for source, sink in ((near, far), (far, near)):
                    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self.copy, args=(source, sink), daemon=True).start()

    def copy(self, source, sink):
        due = 0
        with suppress(OSError):
            while data := source.recv(M // 4):
                if self.is_limited:
                    due = max(due, time.monotonic() - 0.05) + len(data) / BYTES_PER_SECOND
                    time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)
        for end in (source, sink):
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def make_volumes(c, names):
    def make(name):
        disk = Nbd(c.volume(name, "8T"))
        for index in range(16):
            assert not disk.write(index * M, os.urandom(M // 4))
        disk.s.close()
        c.sh("volume", "detach", name)

    def snap(index):
        c.run("snap", "create", "--wait", 0, *(f"{name}@hourly-{index}" for name in names))

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(make, names))
        list(pool.map(snap, range(SNAPSHOTS)))
    c.wait(lambda: all(it["state"] == "ready" for it in c.ask("snap", "list", names[-1])))


def comes_to_lead(c, seconds):
    leads, deadline = len(c.lines("manager", "this manager leads")), time.time() + seconds
    c.start("manager")
    while len(c.lines("manager", "this manager leads")) == leads:
        if time.time() > deadline:
            return False
        time.sleep(0.2)
    return True


def story():
    with Site(servers=7, capacity=[3072 * M] * 7) as c:
        # The embedded database only makes this part quicker.
        for first in range(0, VOLUMES, SET_VOLUMES):
            make_volumes(c, [f"v{first + index}" for index in range(SET_VOLUMES)])
        say(f"the state has {os.path.getsize(c.back_up()) // M} MiB")

        clients, peers = (f"http://127.0.0.1:{c.port + offset}" for offset in (58, 59))
        options = ["--listen-client-urls", clients, "--advertise-client-urls", clients, "--listen-peer-urls", peers]
        c.p["etcd"] = subprocess.Popen(["etcd", "--data-dir", f"{c.d}/etcd", *options], stderr=subprocess.DEVNULL)
        link = Link(c.port + 57, c.port + 58)
        c.stop("manager")
        c.edit("manager", lambda text: f'{text}\n[etcd]\nendpoints = ["http://127.0.0.1:{c.port + 57}"]\n')
        c.sh("manager", "migrate", "--config", c.config("manager"))
        assert comes_to_lead(c, 30)
        c.sh("status", "--wait-ok", 60)

        link.is_limited = not CONTROL
        assert not Nbd(c.volume("web1", "1G")).write(0, os.urandom(M))
        c.sh("snap", "rm", "v0@hourly-0")
        say("the manager serves;", c.sh("status").splitlines()[0])
        say(*c.run("manager", "backup", f"{c.d}/backup", "--config", c.config("manager")))
        c.stop("manager")
        if not comes_to_lead(c, 45):
            say(c.lines("manager", "waits for the lead")[-1])
            return "the manager has not come to lead again in 45 s, though etcd and its link are as they were"


main(story)
