#!/usr/bin/env python3
"""Requests in parts are probed, hung up on, fenced and refused for lack of room, over TCP. With `tls`, under TLS.

Guests that read no replies use up the gateway's memory first. No block may be torn, no part may land on a later write, and
a read that is cut short must have had only its own data.
"""

import random

from rig import *
from tls import TlsNbd, optional_tls

BLOCK, ENOSPC, Guest = 64 << 10, 28, TlsNbd if "tls" in sys.argv else Nbd
random.seed(1)


def blocks_of(data):
    return [data[start : start + BLOCK] for start in range(0, len(data), BLOCK)]


def copy_beside_visitors(c, uri):
    def come_and_go():
        while not is_done.wait(0.05):
            Guest(uri).read(0, 1)

    image, is_done = f"{c.d}/image", threading.Event()
    (visitors := threading.Thread(target=come_and_go, daemon=True)).start()
    for copy in (["qemu-img", "convert", "-n", "-f", "raw", "-O", "raw"], ["nbdcopy", "--connections=4"]):
        with open(image, "wb") as file:
            file.write(data := random.randbytes(16 * M))
        subprocess.run([*copy, image, uri], check=True)
        assert Guest(uri).read(0, 16 * M) == data
    guest = Guest(uri)
    assert guest.write(1, data[:-1]) == 0 and guest.read(1, 16 * M - 1) == data[:-1]
    assert visitors.is_alive()
    is_done.set()
    visitors.join()


def hang_up_amid_writes(uri):
    other = Guest(uri)
    for _ in range(10):
        assert other.write(0, b"A" * 2 * M) == 0
        gone = Guest(uri)
        gone.s.sendall(Nbd.head(WRITE, 0, 2 * M) + b"O" * random.randrange(2 * M))
        time.sleep(random.random() / 10)
        gone.s.close()
        assert other.write(M, b"N" * M) == 0
        found = Guest(uri).read(0, 2 * M)
        assert found[M:] == b"N" * M and all(len(set(block)) == 1 for block in blocks_of(found))


def fence_amid_a_read(c, uri):
    data, reader, found = Guest(uri).read(0, 16 * M), Guest(uri), b""
    reader.s.sendall(Nbd.head(READ, 0, 16 * M))
    assert reader.reply()[0] == 0
    c.sh("volume", "detach", "guest")
    while len(found) < len(data) and (part := reader.s.recv(M)):
        found += part
    assert data.startswith(found)
    say(f"the fenced read had {len(found)} bytes")


def fill_the_disks(uri):
    guest, data, offset = Guest(uri, timeout=120), random.randbytes(8 * M), 0
    while not (errno := guest.write(offset, data)):
        offset += len(data)
    found = blocks_of(guest.read(offset, len(data)))
    assert errno == ENOSPC and all(block in (new, bytes(BLOCK)) for block, new in zip(found, blocks_of(data)))
    assert guest.read(0, len(data)) == data


with tempfile.TemporaryDirectory() as keys:
    toml = f"memory_bytes = {512 * M}\nwait_for_room_seconds = 1\n{optional_tls(keys)}"

    with Cluster(gateway_toml=toml, tcp=True, capacity=[64 * M] * 6) as c:
        create = lambda name, size, *options: c.volume(name, size, *options).replace("nbds:", "nbd:")
        hogs = [Nbd(create(f"hog{index}", "32M")) for index in range(8)]
        for hog in hogs:
            hog.s.sendall(Nbd.head(READ, 0, 8 * M) * 4)
        uri = create("guest", "16M", "--block-size", "64K")
        copy_beside_visitors(c, uri)
        hang_up_amid_writes(uri)
        fence_amid_a_read(c, uri)
        fill_the_disks(create("filler", "512M", "--block-size", "64K"))
        verdict(False, "a request in parts has gone wrong")
