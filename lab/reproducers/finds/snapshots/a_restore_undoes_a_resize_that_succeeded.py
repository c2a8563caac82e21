"""`volume resize` succeeds while the servers are off, although only the manager's database has the new size.
The manager is then lost and restored. The command must have failed, or else the volume must have its new size.

With `control`, the servers run during the resize.
"""

import time

from rig import M, say
from snapshots_kit import Site, main


def case(control: bool) -> str | None:
    with Site(capacity=[128 * M] * 6) as site:
        site.volume("web", "16M")
        site.sh("status", "--wait-ok", 30)
        site.back_up()
        stopped = [] if control else site.servers_up()
        for name in stopped:
            site.kill(name)
        status, text = site.run("volume", "resize", "web", "--size", "32M", timeout=15)
        say("resize:", status, text)
        assert status != 2
        time.sleep(1)
        site.pause("manager")
        for name in stopped:
            site.start(name)
        site.restore()
        size = site.ask("volume", "show", "web")["size_bytes"]
        return f"the resize to 32 MiB succeeded, and the volume has {size // M}" if not status and size != 32 * M else None


main(case)
