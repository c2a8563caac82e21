"""Once `volume import` has succeeded, the volume is detached, so that a guest can have it (P107, P50; entry 2347).

1. The manager is down for 20 s, as an `import --create` ends. The import waits for it, and succeeds.
2. The script's next step, `volume attach`, must succeed.

With `control` the manager is down for 2 s.
"""

import subprocess
import time

from rig import M, say
from suspects_kit import IS_CONTROL, Site, block, main


def case():
    with Site(capacity=[128 * M] * 6) as c:
        command = ["stonework", "volume", "import", "web", "-", "--create", "--size", "8M", "--length", "4M"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, env=c.env()) as importer:
            importer.stdin.write(block("data", 4 * M))
            importer.stdin.flush()
            time.sleep(1)
            c.kill("manager")
            importer.stdin.close()
            time.sleep(2 if IS_CONTROL else 20)
            c.start("manager")
        assert not importer.returncode
        c.wait(lambda: not c.run("status")[0])

        code, text = c.run("volume", "attach", "web")
        say("attach:", code, text)
        assert not code or "import-" in text
        if code:
            return "the import has succeeded, and `volume attach` is refused, since the import still has the volume"


main(case)
