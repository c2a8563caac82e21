#!/usr/bin/env python3
"""As many guests as the argument says use up a gateway's memory, and a bystander must still be served rightly.

Each of them asks for 128 MiB and reads none of it. With 16, the bystander's requests are taken in parts of 512 KiB, and
with 70 a block at a time. The gateway must stay within `memory_bytes`.
"""

import random

from rig import *

HOGS, LIMIT, SIZE = int(sys.argv[1]), 512, 64 * M
random.seed(1)


def check_with_qemu(c, uri, model):
    with open(f"{c.d}/image", "wb") as file:
        file.write(model)
    subprocess.run(["qemu-img", "compare", "-q", "-f", "raw", "-F", "raw", f"{c.d}/image", uri], check=True)


def stop_amid_a_write(uri, guest, other):
    """Nothing of a write lands after its client has gone, and one that cannot be probed any more is dropped."""
    guest.s.sendall(Nbd.head(WRITE, 0, 3 * M) + b"O" * 2 * M)
    time.sleep(1)
    assert other.write(0, b"L" * 3 * M) == 0
    guest.s.sendall(b"O" * M)
    guest.s.close()
    assert other.write(0, b"N" * 3 * M) == 0
    time.sleep(1)
    assert other.read(0, 3 * M) == b"N" * 3 * M

    silent = Nbd(uri)
    silent.s.sendall(Nbd.head(WRITE, 0, 3 * M) + b"O" * 2 * M)
    time.sleep(1)
    for _ in range(10):
        assert other.write(0, b"N" * 4096) == 0


with Cluster(gateway_toml=f"memory_bytes = {LIMIT * M}", tcp=True) as c:
    hogs = []
    for index in range(HOGS):
        hogs.append(Nbd(c.volume(f"hog{index}", "32M")))
        hogs[-1].s.sendall(Nbd.head(READ, 0, 32 * M) * 4)
    uri, model = c.volume("guest", "64M", "--block-size", "64K"), bytearray(SIZE)
    guest, other = Nbd(uri), Nbd(uri)

    for _ in range(8):
        offset, data = random.randrange(4 * M), random.randbytes(random.randrange(3 * M) + 1)
        assert random.choice([guest, other]).write(offset, data) == 0
        model[offset : offset + len(data)] = data
    assert guest.trim(5 * M + 1, SIZE - 5 * M - 1) == 0
    model[5 * M + 1 :] = bytes(SIZE - 5 * M - 1)
    check_with_qemu(c, uri, model)

    # The replies to short requests must not get into that of a long read.
    short_writes = [Nbd.head(WRITE, 8 * M + index, 1, cookie=1) + b"\0" for index in range(50)]
    guest.s.sendall(b"".join(short_writes) + Nbd.head(READ, 7, 6 * M, cookie=2) + b"".join(short_writes))
    for _ in range(101):
        errno, cookie = guest.reply()
        assert errno == 0 and (cookie == 1 or guest.get(6 * M) == model[7 : 7 + 6 * M])

    if HOGS == 16:
        stop_amid_a_write(uri, guest, other)
    verdict(c.rss("g0") > LIMIT, f"the gateway exceeds memory_bytes: it has {c.rss('g0')} MiB, of {LIMIT}")
