"""A volume leaves its tenant only while it is detached, and an ended attachment's URI never opens (P169, P44).

After a back-up, a tenant attaches its volume. The host is down while the manager is restored, so the attachment is
lost. The admin gives the detached volume to another tenant. Then the host starts again, and the first tenant's URI
must not open the volume. With `--control` there is no restore, and the admin detaches the volume.
"""

import json
import shutil
import sys
import time

from api_kit import ApiCluster
from outcome import playing
from rig import M, Nbd, say, verdict

CONTROL = bool({"control", "--control"} & set(sys.argv))

with playing(), ApiCluster(capacity=[64 * M] * 6) as c:
    c.sh("tenant", "set", "other", "--quota", "1T")
    c.must("POST", "/volumes", {"name": "k8s:v", "size_bytes": 8 * M})
    c.sh("manager", "backup", f"{c.d}/backup", "--config", c.config("manager"))
    uri = c.must("PUT", "/volumes/k8s:v/attachments/g0", {})["uri"]
    assert Nbd(uri).write(0, b"a" * 4096) == 0
    time.sleep(1)
    c.kill("g0")
    if CONTROL:
        c.sh("volume", "detach", "k8s:v")
    else:
        c.kill("manager")
        shutil.rmtree(f"{c.d}/mgr")
        c.sh("manager", "restore", f"{c.d}/backup", "--config", c.config("manager"))
        c.start("manager")
        say(c.sh("manager", "resume"))
    say("attachments:", json.loads(c.sh("volume", "show", "k8s:v", "--json"))["attachments"])
    say(c.sh("volume", "rename", "k8s:v", "other:v", check=False))
    is_given_away = "other:v" in c.sh("volume", "list")

    c.start("g0")
    time.sleep(4)
    say(c.sh("volume", "list"))
    try:
        has_written = Nbd(uri, timeout=15).write(0, b"x" * 4096) == 0
    except (OSError, EOFError):
        has_written = False
    verdict(is_given_away and has_written, "the first tenant's URI writes the volume of the second")
