"""Detaches vol0, as an import or export needs, stops the dev cluster, and moves its directory as `mv` does between disks.

`dev up` must start it again, at least after the command that its hint names (P114).
With `control` the directory is not moved. With `revoked` the gateway is revoked instead.
"""

import re
import subprocess
import sys

from upgrade_rig import Dev, main


def case(is_control):
    with Dev() as dev:
        is_revoked = "revoked" in sys.argv
        for words in [dev.UP, ["revoke", "gateway-0"] if is_revoked else ["volume", "detach", "vol0"], ["dev", "down"]]:
            assert dev.run(*words).returncode == 0, words
        if not is_control and not is_revoked:
            subprocess.run(
                "cp -a dev-cluster c && rm -r dev-cluster && mv c dev-cluster", shell=True, cwd=dev.d, check=True
            )

        first = dev.run(*dev.UP)
        if first.returncode:
            hinted = [dev.run(*words.split()).stderr for words in re.findall(r"`stonework ([^`]*)`", first.stderr)]
            if dev.run(*dev.UP).returncode:
                return f"`dev up` fails again and again with {first.stderr!r}, and its hint gives {hinted}"


main(case)
