"""Volumes that were written at random in 4 KiB, as a database writes, and guests that read them once."""

import os
import sys
import threading
import time

from outcome import playing
from rig import READ, Nbd

BLOCK = b"x" * 4096


def aged_volume(c, name, code, size):
    guest = Nbd(c.volume(name, size, "--code", code), timeout=120)
    offsets = list(range(0, size, 4096))
    guest.write_many(sorted(offsets, key=lambda _: os.urandom(4)), BLOCK)
    guest.s.settimeout(None)
    return guest


class Reads:
    """Sends `count` reads of `length` on each connection, once. `ended` has one item for each right answer."""

    def __init__(self, guests, count, length):
        self.ended, self.total = [], count * len(guests)
        for guest in guests:
            guest.s.sendall(b"".join(guest.head(READ, index * length, length, index) for index in range(count)))
            threading.Thread(target=self._take, args=(guest, count, length), daemon=True).start()

    def _take(self, guest, count, length):
        try:
            for _ in range(count):
                if guest.reply()[0] == 0 and guest.get(length) == BLOCK * (length // 4096):
                    self.ended.append(time.time())
        except (OSError, EOFError):
            pass

    def are_done(self):
        return len(self.ended) == self.total


def run(main, text):
    with playing():
        bad = main(sys.argv[1:2] == ["control"])
    print(f"DEFECT: {text}" if bad else f"ok; not seen: {text}")
    sys.exit(int(bad))
