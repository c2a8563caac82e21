#!/usr/bin/env python3
"""A guest reads deeply on a standby's connections while its first write takes the volume over.

While one worker takes over, another still has the grant to read. If that one admits a read of a listed block, the read
must not fail. Here the blocks are listed because the old holder is still writing. It is a race, so it is tried for 2 minutes.
"""

from rig import *
import multiprocessing


def read_deeply(uri, ready, errors):
    d = Nbd(uri)
    batch = b"".join(Nbd.head(READ, i % 64 << 16, 1) for i in range(512))
    d.s.sendall(batch * 2)
    ready.release()
    while True:
        for _ in range(512):
            if errno := d.reply()[0]:
                errors.put(errno)
            else:
                d.get(1)
        d.s.sendall(batch)


def write_on(uri):
    d, data = Nbd(uri), os.urandom(2 * M)
    try:
        while True:
            d.s.sendall(Nbd.head(WRITE, 0, 2 * M) + data + Nbd.head(WRITE, 2 * M, 2 * M) + data)
            d.reply()
            d.reply()
    except (OSError, EOFError):
        pass


with Cluster(gateways=2, gateway_toml="workers = 4") as c:
    uri, holder, errors, found = c.volume("guest", "8M", "--block-size", "64K"), 0, multiprocessing.Queue(), []
    Nbd(uri).write(0, os.urandom(4 * M))
    end, count = time.time() + 120, 0
    while time.time() < end and not found:
        holder = 1 - holder
        count += 1
        old, uri = uri, c.attach("guest", holder, "--standby")
        d, ready = Nbd(uri), multiprocessing.Semaphore(0)
        loads = [multiprocessing.Process(target=read_deeply, args=(uri, ready, errors)) for _ in range(3)] + [
            multiprocessing.Process(target=write_on, args=(old,))
        ]
        for p in loads:
            p.start()
        for _ in range(3):
            ready.acquire()
        time.sleep(0.2)
        assert d.write(6 * M, b"x" * 65536) == 0
        time.sleep(0.2)
        while not errors.empty():
            found.append(errors.get())
        for p in loads:
            p.kill()
            p.join()
        errors = multiprocessing.Queue()
    verdict(found, f"in migration {count}, {len(found)} reads on the new host failed with errno {set(found)}")
