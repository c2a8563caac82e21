"""A library's standby makes a write past the end. That fails with `OutOfRange`, and yet takes the volume over (P100, P49).

A guest on g0 holds the volume, and must still be able to write afterwards. With `empty`, the write has no bytes instead.
With `control`, the request past the end is a read. It needs `clients_shell`: see clients_library.py.
"""

import sys
import time

from clients_common import IS_CONTROL, judge
from clients_library import Program
from rig import Cluster, M, Nbd


def main():
    with Cluster() as c:
        program, guest = Program(c, "app"), Nbd(c.volume("v", "64M"))
        assert guest.write(0, b"a" * 4096) == 0
        c.sh("volume", "attach", "v", "--node", "app", "--standby")
        assert program.ask("open v") == "ok"
        if "empty" in sys.argv and not IS_CONTROL:
            program.call("write 0 0 1")
        else:
            assert "OutOfRange" in program.call(f"read {64 * M} 4096" if IS_CONTROL else f"write {64 * M} 4096 1")
        time.sleep(1)
        print(c.sh("volume", "list"))
        try:
            return guest.write(0, b"b" * 4096) != 0
        except (EOFError, ConnectionError):
            return True


judge(main, "a request that did nothing has fenced the running guest for good")
