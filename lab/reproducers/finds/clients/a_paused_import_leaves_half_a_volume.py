"""An `import --create` that is paused for 35 s, as by Ctrl-Z, fails and leaves half an image under the volume's name (P107).

No other command touches the volume. The import must either succeed, or remove what it was creating.
With `control` the pause is 2 s.
"""

import json
import os
import subprocess
import time
from contextlib import suppress

from clients_common import IS_CONTROL, judge
from rig import Cluster, M, say


def main():
    with Cluster(gateways=0) as c:
        command = ["stonework", "volume", "import", "v", "-", "--create", "--size", "64M", "--length", "unknown"]
        process = c.p["import"] = subprocess.Popen(command, stdin=subprocess.PIPE, env=c.env(), bufsize=0)
        process.stdin.write(bytes(4096) + os.urandom(8 * M))
        time.sleep(1)
        c.pause("import")
        time.sleep(2 if IS_CONTROL else 35)
        c.resume("import")
        with suppress(BrokenPipeError):
            process.stdin.write(os.urandom(8 * M))
        process.stdin.close()
        say("the import has exited with", status := process.wait(60))
        print(c.sh("volume", "list"))
        return status != 0 and bool(json.loads(c.sh("volume", "list", "--json")))


judge(main, "a failed import has left the volume that it was creating")
