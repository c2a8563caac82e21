"""Two of six servers die, and the running holder reads on, as promised (P19).

An admin tries to save the data with `volume export --live`, which waits, and interrupts it. The export detaches, so the
holder is the only attachment again. Its guest, which has written nothing since, must still read everything.

With `control`, there is no export.
"""

import json
import os
import signal
import subprocess
import time

from rig import Cluster, M, Nbd, say
from sharing_kit import IS_CONTROL, Background, main


def case():
    with Cluster(capacity=[96 * M] * 6) as c:
        guest, data = Nbd(c.volume("v", "16M"), timeout=120), os.urandom(M)
        assert guest.write(0, data) == 0
        c.sh("status", "--wait-ok", "60")
        c.kill("s0")
        c.kill("s1")
        c.wait(lambda: len(c.servers_up()) == 4)
        assert guest.read(0, M) == data

        if not IS_CONTROL:
            export = subprocess.Popen(["stonework", "volume", "export", "v", f"{c.d}/v.raw", "--live"], env=c.env())
            try:
                time.sleep(5)
                export.send_signal(signal.SIGTERM)
                say("the export has exited with", export.wait(60))
            finally:
                export.kill()
        c.wait(lambda: len(json.loads(c.sh("volume", "show", "v", "--json"))["attachments"]) == 1)

        read = Background(guest.read, 0, M)
        if not read.ends_within(65):
            return "the volume's only attachment, which read beside two dead servers before, got no answer in 65 s"
        assert read.result == data


main(case)
