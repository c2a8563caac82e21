#!/usr/bin/env python3
"""Real clients keep working while other connections to their attachment come and go.

Over TCP each new connection makes the gateway probe the others, by sending a part of their next reply ahead of the rest.
qemu-img, which takes structured replies, and nbdcopy with four connections must not notice. A write that is stalled on a
live connection must not hold up a new connection's read of the same block either, nor the reads of other blocks by more
connections than it has bytes to probe with. With `tcp`, the gateway has a port.
"""

from rig import *


def come_and_go(uri, is_done):
    while not is_done.wait(0.02):
        visitor = Nbd(uri)
        visitor.read(0, 1)
        visitor.s.close()


with Cluster(tcp="tcp" in sys.argv) as c:
    uri, image, is_done = c.volume("guest", "64M"), f"{c.d}/image", threading.Event()
    visitors = threading.Thread(target=come_and_go, args=(uri, is_done), daemon=True)
    visitors.start()
    for copy in (["qemu-img", "convert", "-n", "-f", "raw", "-O", "raw"], ["nbdcopy", "--connections=4"]):
        with open(image, "wb") as file:
            file.write(os.urandom(64 * M))
        subprocess.run([*copy, image, uri], check=True)
        subprocess.run(["qemu-img", "compare", "-f", "raw", "-F", "raw", image, uri], check=True)
    assert visitors.is_alive()
    is_done.set()

    c.sh("status", "--wait-ok", 60)
    writer = Nbd(uri)
    before = writer.read(0, 4096)
    c.pause("s0", "s1")
    writer.s.sendall(Nbd.head(WRITE, 0, 4096) + b"W" * 4096)
    time.sleep(1)
    found = Nbd(uri).read(0, 4096)
    for _ in range(12):
        Nbd(uri).read(M, 4096)
    c.resume("s0", "s1")
    verdict(found not in (before, b"W" * 4096) or writer.reply()[0], "a live connection's write has gone wrong")
