"""A disk that is put back speaks for its logs again (OPERATING, P67, P1).

1. After a power cut, four servers start on empty directories, as if their disks were not mounted.
2. The admin puts two of the disks back. Before the others, the power fails again, and all four are unmounted once more.
3. The admin puts all four back. No disk has lost a byte, so the guest must read its data.

With `control` the second cut comes ten seconds later.
"""

import time

from rig import Cluster, M, Nbd, say
from standing_kit import (
    DISK_BYTES,
    IS_CONTROL,
    NEW,
    attach,
    commit_old_data,
    main,
    put_disk_back,
    read,
    take_disk_out,
)


def cut_power(c, unmounted):
    nodes = list(c.p)
    for name in nodes:
        c.kill(name)
    for index in unmounted:
        take_disk_out(c, index)
    c.start("manager")
    c.wait(
        lambda: (
            c.sh("server", "list", "--json", check=False).startswith("[")
            and not c.servers_up()
        )
    )
    for name in set(nodes) - {"manager"}:
        c.start(name)
    # The manager would not hear so many blank disks otherwise.
    c.sh("manager", "resume", "--force", "--manager-key", f"{c.d}/manager.key")
    c.wait(lambda: len(c.servers_up()) + c.sh("status", check=False).count("disk that is kept out") == 6)


def mount(c, indexes):
    for index in indexes:
        c.kill(f"s{index}")
    c.wait(lambda: not {f"s{index}" for index in indexes} & set(c.servers_up()))
    for index in indexes:
        put_disk_back(c, index)
        c.start(f"s{index}")
    c.wait(lambda: {f"s{index}" for index in indexes} <= set(c.servers_up()))


def play():
    with Cluster(capacity=[DISK_BYTES] * 6) as c:
        commit_old_data(c)
        uri = attach(c)
        assert not Nbd(uri).write(0, NEW)

        cut_power(c, [0, 1, 2, 3])
        mount(c, [0, 1])
        time.sleep(10 * IS_CONTROL)
        cut_power(c, [0, 1])
        mount(c, [0, 1, 2, 3])

        data = read(uri, 0, M)
        say(c.sh("status", check=False))
        say(c.sh("volume", "salvage", "v", check=False))
        return (
            data != NEW
            and f"all six servers are up with their own intact disks, and a read gives {data[:30]}"
        )


main(play)
