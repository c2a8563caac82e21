"""Four servers pause as an `import --create` ends, and the admin gives up with Ctrl-C.

An import that fails must remove what it was creating, or say that it has not (P107).
In the control, Ctrl-C comes before the image's end.
"""

import signal
import subprocess
import time

from operator_kit import IS_CONTROL, Site, comes_true, main, pattern
from rig import M

PAUSED = ["s0", "s1", "s2", "s3"]


def play():
    with Site() as c:
        command = ["stonework", "volume", "import", "v", "-", "--create", "--size", "16M", "--raw", "--length", "8M"]
        copy = c.p["import"] = subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, env=c.env())
        names = lambda: [it["name"] for it in c.ask("volume", "list")]
        copy.stdin.write(pattern(0, 4 * M) + bytes(4 * M))
        copy.stdin.flush()
        time.sleep(3)
        c.pause(*PAUSED)
        if not IS_CONTROL:
            copy.stdin.close()
            c.wait(lambda: "v" in names())
        copy.send_signal(signal.SIGINT)
        time.sleep(1)
        c.resume(*PAUSED)

        status, said = copy.wait(), copy.stderr.read().decode().strip()
        if status and "behind" not in said and not comes_true(lambda: not names(), 10):
            return f"the import has failed with {said!r}, and has left {names()}"


main(play)
