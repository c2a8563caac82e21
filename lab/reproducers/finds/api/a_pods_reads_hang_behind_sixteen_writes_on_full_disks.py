"""On full disks, sixteen writes of a pod wait for room. Its reads must go on. (P35; GUESTS: "overtake")

The control has fifteen.
"""

import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from api_kit import CONTROL, ApiCluster, Use
from rig import M, verdict


def transfer(device: Path, offset: int, is_write: bool) -> bool:
    descriptor, buffer = os.open(device, os.O_RDWR | os.O_DIRECT), mmap.mmap(-1, M // 2)
    buffer[:] = os.urandom(len(buffer))
    try:
        return (os.pwritev if is_write else os.preadv)(descriptor, [buffer], offset) == len(buffer)
    except OSError:
        return False
    finally:
        os.close(descriptor)


with ApiCluster(capacity=[96 * M] * 6, gateway_toml="wait_for_room_seconds = 10") as c, ThreadPoolExecutor(16) as pool:
    device = Use(c, c.claim("raw", 1024 * M, "block"), "block").start_pod()
    assert not all(transfer(device, offset, True) for offset in range(0, 900 * M, M // 2))
    for index in range(15 if CONTROL else 16):
        pool.submit(transfer, device, (1000 + index) * M, True)
    time.sleep(1)

    began = time.monotonic()
    assert transfer(device, 0, False)
    seconds = time.monotonic() - began
    verdict(seconds > 5, f"a read waits for refused writes: it took {seconds:.1f} s")
