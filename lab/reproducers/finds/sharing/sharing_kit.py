"""What the scripts beside this file have in common."""

import os
import sys
import threading

from outcome import playing
from rig import M

IS_CONTROL = "control" in sys.argv
ENOSPC, NO_HOLE = 28, 2


def main(case):
    """Runs the case, which returns what is wrong, or nothing. A case that cannot be set up exits with 2."""
    with playing():
        wrong = case()
    print(f"DEFECT: {wrong}" if wrong else "ok: the promise holds", flush=True)
    sys.exit(1 if wrong else 0)


def fill(disk, at=0, sizes=(M, 4096)):
    """Writes new blocks until they are refused, and returns where they end."""
    for size in sizes:
        data = os.urandom(size)
        while (errno := disk.write(at, data)) == 0:
            at += size
        assert errno == ENOSPC, errno
    return at


class Background(threading.Thread):
    """A call in a thread of its own, whose outcome is `result`."""

    def __init__(self, call, *arguments):
        super().__init__(daemon=True)
        self.call, self.arguments, self.result = call, arguments, None
        self.start()

    def run(self):
        try:
            self.result = self.call(*self.arguments)
        except (OSError, EOFError) as error:
            self.result = error

    def ends_within(self, seconds):
        self.join(seconds)
        return not self.is_alive()
