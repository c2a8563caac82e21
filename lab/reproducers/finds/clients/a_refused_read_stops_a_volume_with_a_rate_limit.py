"""After one read that fails with `OutOfRange`, a volume with a limit on its bandwidth answers nothing more (P100, P51).

The limit is 200 MiB a second. A program reads with a length of 2^64 - 1, as after an underflow, and then reads 4 KiB.
With `control`, the refused read has 4 KiB. It needs `clients_shell`: see clients_library.py.
"""

from clients_common import IS_CONTROL, judge
from clients_library import Program
from rig import Cluster, M


def main():
    with Cluster(gateways=0) as c:
        program = Program(c, "app")
        c.sh("volume", "create", "v", "--size", "64M")
        c.sh("volume", "limit", "v", "--bandwidth", "200M")
        c.sh("volume", "attach", "v", "--node", "app")
        assert program.ask("open v") == "ok" and program.call("write 0 4096 1") == "Ok(Done)"
        assert "OutOfRange" in program.call(f"read {64 * M} {4096 if IS_CONTROL else 2**64 - 1}")
        return program.call("read 0 4096", 65) == "waiting"


judge(main, "a read of 4 KiB has waited for 65 s, after a request that did nothing")
