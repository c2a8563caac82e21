"""One guest that keeps to its rate limit makes a faultless cluster `unavailable`, and `status --wait-ok` fail (P51, P29).

The limit is 1 MiB a second, and fio keeps 16 writes of 1 MiB in flight. With `control`, they have 64 KiB.
"""

import subprocess
import time

from clients_common import IS_CONTROL, judge
from rig import Cluster


def main():
    with Cluster() as c:
        uri = c.volume("v", "64M")
        c.sh("volume", "limit", "v", "--bandwidth", "1M")
        length = "64K" if IS_CONTROL else "1M"
        command = (
            f"fio --name=x --thread --ioengine=nbd --uri={uri} --rw=write --bs={length} --iodepth=16 --loops=9".split()
        )
        guest = c.p["fio"] = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        time.sleep(15)
        result = subprocess.run(["stonework", "status", "--wait-ok", "30"], env=c.env(), check=False)
        assert guest.poll() is None, "the guest has failed"
        return result.returncode != 0


judge(main, "with no fault at all, the cluster's health has not been `ok` for 30 s")
