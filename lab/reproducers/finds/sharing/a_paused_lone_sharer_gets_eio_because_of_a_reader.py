"""A volume's only writer is attached with `--mode shared`. Its gateway is paused, and meanwhile a reader is attached.

"A gateway that is only paused keeps its connections, even if the manager has taken it for dead, unless another writer has
had the volume meanwhile" (GUESTS; P22). So the write that QEMU has in flight must succeed once the gateway runs again.

With `control`, the writer is attached with `--mode exclusive`.
"""

import re
import subprocess
import time

from rig import Cluster, M, Nbd, say
from sharing_kit import IS_CONTROL, main


def case():
    with Cluster(gateways=2, capacity=[96 * M] * 6) as c:
        c.sh("volume", "create", "v", "--size", "16M")
        uri = c.attach("v", 0, "--mode", "exclusive" if IS_CONTROL else "shared")
        assert Nbd(uri).write(0, b"A" * 4096) == 0

        export, path = re.match(r"nbd\+unix:///(\w+)\?socket=(.*)", uri).groups()
        options = f"driver=nbd,server.type=unix,server.path={path},export={export},reconnect-delay=86400"
        command = ["qemu-io", "--image-opts", options, "-c", "sleep 4000", "-c", "write -P 66 0 4K"]
        qemu = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        try:
            time.sleep(2)
            c.pause("g0")
            Nbd(c.attach("v", 1, "--mode", "read-only")).read(0, 4096)
            c.resume("g0")
            said = qemu.communicate(timeout=60)[0].split("\n")[0]
        finally:
            qemu.kill()
        say("QEMU says:", said)
        if "failed" in said:
            return f"a pause of its gateway cost a guest an error, though no other writer was ever attached: {said}"
        assert qemu.returncode == 0


main(case)
