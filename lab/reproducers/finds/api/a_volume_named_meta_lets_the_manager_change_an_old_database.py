"""This release's manager is started on the database of release 0.1. It must refuse it, and change nothing. (P92)

The volumes' names end in `meta`. A random byte follows each name, so volumes are made until one such byte is a blank.
In the control the names end in `data`. $STONEWORK_OLD_BINARY names the command of release 0.1.
"""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from outcome import playing
from rig import Cluster, M, say, verdict

CONTROL = "control" in sys.argv[1:]
ENDING, MOST_VOLUMES = ("data", 256) if CONTROL else ("meta", 5000)

with playing(), tempfile.TemporaryDirectory() as programs:
    new, old = shutil.which("stonework"), shutil.which(os.environ.get("STONEWORK_OLD_BINARY", "stonework-old"))
    assert new and old
    Path(programs, "stonework").symlink_to(Path(old).resolve())
    os.environ["PATH"] = f"{programs}:{os.environ['PATH']}"

    with Cluster(gateways=0, capacity=[96 * M] * 6) as c:
        database = Path(c.d, "mgr/manager.redb")
        for number in range(MOST_VOLUMES):
            c.sh("volume", "create", f"db{number}-{ENDING}", "--size", "4K")
            if number % 16 == 15 and re.search(rb"-meta [^78]", database.read_bytes()):
                break
        else:
            assert CONTROL
        say(number + 1, "volumes")
        c.p["manager"].terminate()
        c.p["manager"].wait()

        before = database.read_bytes()
        command = [new, "manager", "--config", c.config("manager")]
        refusal = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
        assert "nothing was changed" in refusal.stderr, refusal
        is_changed = database.read_bytes() != before

        c.start("manager")
        c.wait(lambda: f"db0-{ENDING}" in c.sh("volume", "list", check=False))
        verdict(is_changed, "the manager says that nothing was changed, but has written to the old database")
