"""GUESTS: an import or export that "is killed outright ... You can run the command again at once" (P107).

An export and an import with `--overwrite` get SIGKILL in the middle, and each is run again.

With `control`, they get SIGTERM.
"""

import signal
import subprocess

from operator_kit import IS_CONTROL, Site, comes_true, main, pattern
from rig import M


def play():
    with Site() as c:
        image, data = f"{c.d}/image", pattern("v", 4 * M)
        with open(image, "wb") as file:
            file.write(data)
        for name in "ab":
            c.sh("volume", "import", name, image, "--create", "--raw")

        refusals = []
        for first, second in [
            (["export", "a", "-"], ["export", "a", f"{c.d}/copy"]),
            (["import", "b", "-", "--raw", "--overwrite"], ["import", "b", image, "--raw", "--overwrite"]),
        ]:
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            copy = subprocess.Popen(["stonework", "volume", *first], env=c.env(), **pipes)
            if first[0] == "import":
                copy.stdin.write(data[: 2 * M])
                copy.stdin.flush()
            assert comes_true(lambda name=first[1]: c.ask("volume", "show", name)["attachments"], 30)
            copy.send_signal(signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
            copy.wait()
            status, output = c.run("volume", *second)
            refusals += [f"{first[0]}: {output.splitlines()[0]}"] if status else []
        if refusals:
            return f"a killed command cannot be run again at once: {'; '.join(refusals)}"


main(play)
