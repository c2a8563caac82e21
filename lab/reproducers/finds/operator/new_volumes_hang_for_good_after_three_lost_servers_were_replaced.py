"""A removal ends (P27), and a new volume works while six healthy servers are in six racks (P7).

1. Three of six servers are lost for good, and the cluster's volumes with them. That loss is beyond the bound.
2. The admin does as OPERATING says: adds three servers, and gives up on the lost ones. The lost volumes are deleted.
3. The cluster has no data now. The admin creates a volume, to restore a back-up into it.

With `--control` two servers are lost.
"""

from operator_kit import IS_CONTROL, Site, comes_true, main, pattern
from rig import PURGE, M, Nbd, say


def play():
    with Site("moves_per_server = 64") as c:
        names = [f"old{index}" for index in range(4)]
        for name in names:
            c.sh("volume", "create", name, "--size", "2G")
        assert not Nbd(c.attach(names[0])).write(0, pattern(0, M))
        c.sh("volume", "detach", names[0])
        c.wait_ok()

        lost = range(2 if IS_CONTROL else 3)
        for index in lost:
            c.kill(f"s{index}")
        for index in lost:
            c.add_server(6 + index, f"r{index}")
        for index in lost:
            c.sh("server", "remove", f"s{index}", "--force")
        for name in names:
            c.sh("volume", "delete", name, *PURGE)
        are_gone = comes_true(lambda: len(c.ask("server", "list")) == 6, 20)

        c.sh("volume", "create", "new", "--size", "2G")
        status, text = c.run("volume", "attach", "new", "--wait", 15)
        try:
            works = not status and not Nbd(text.split()[0], timeout=15).write(0, pattern(1, 4 * M))
        except TimeoutError:
            works = False
        if not (are_gone and works):
            say(text, c.sh("status", check=False))
            return f"with no old volume left, the lost servers are removed: {are_gone}; a new volume works: {works}"


main(play)
