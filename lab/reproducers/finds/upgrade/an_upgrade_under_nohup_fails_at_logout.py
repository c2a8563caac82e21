"""Runs `nohup stonework upgrade &`, and sends the job the SIGHUP that a shell sends when its terminal goes away.

The upgrade itself outlives that, so its volume should be copied. With `control` there is no SIGHUP.
"""

import os
import re
import signal
import subprocess

from rig import M
from upgrade_rig import OLD, Site, main, upgrade_command


def case(is_control):
    disks = [100 * M] * 6
    with Site(OLD, 0, gateways=0, capacity=disks) as old, Site("stonework", 6, gateways=0, capacity=disks) as new:
        with open(f"{old.d}/image", "wb") as file:
            file.write(os.urandom(128 * M))
        old.sh("volume", "import", "a", f"{old.d}/image", "--create", "--raw")

        job = subprocess.Popen(
            ["nohup", *upgrade_command(old, new)],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            start_new_session=True,
        )
        new.wait(lambda: new.json("volume", "list"))
        if not is_control:
            os.killpg(job.pid, signal.SIGHUP)
        errors = job.communicate(timeout=100)[1]
        if job.returncode:
            return f"the upgrade has failed: {re.search('error: .*', errors)[0]}"


main(case)
