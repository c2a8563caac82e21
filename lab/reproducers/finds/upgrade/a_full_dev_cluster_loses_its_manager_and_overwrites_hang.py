"""Fills vol0 of a dev cluster until ENOSPC. Another program then saves a file of 1 MiB on that file system.

Overwrites and deletions must go on (P35, P75). The file system is a tmpfs of $MEGABYTES (900), so this needs root.
It shows in about two runs of three. With `control` there is no other program.
"""

import json
import os
import shutil
import subprocess
import tempfile
import time

from rig import M, say
from upgrade_rig import PORT, Dev, connect, main


def case(is_control):
    mount = tempfile.tempdir = tempfile.mkdtemp()
    try:
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={os.environ.get('MEGABYTES', '900')}M", "none", mount], check=True
        )
        with Dev() as dev:
            assert dev.run("dev", "up", "--detach", "--port", str(PORT)).returncode == 0
            guest, data, count = connect(f"nbd://127.0.0.1:{PORT}/vol0", timeout=65), os.urandom(M), 0
            while guest.write(count * M, data) == 0:
                count += 1
            say(f"ENOSPC after {count} MiB, and the file system has {shutil.disk_usage(mount).free >> 10} KiB left")
            if not is_control:
                subprocess.run(
                    f"head -c 1M /dev/urandom >{mount}/other", shell=True, stderr=subprocess.DEVNULL, check=False
                )

            stopped = lambda: [it["name"] for it in json.loads(dev.run("dev", "ps", "--json").stdout) if not it["pid"]]
            try:
                index, end = 0, time.time() + 45
                while time.time() < end:
                    index += 1
                    if errno := guest.write(index % count * M, data):
                        return f"an overwrite fails with {os.strerror(errno)}"
            except TimeoutError:
                return f"an overwrite hangs for 65 s; these nodes have exited: {stopped()}"
            if (result := dev.run("volume", "delete", "vol0", "--force")).returncode:
                return f"vol0 cannot be deleted; these nodes have exited: {stopped()}; {result.stderr}"
    finally:
        subprocess.run(["umount", "-l", mount], check=False)
        os.rmdir(mount)


main(case)
