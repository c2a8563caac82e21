#!/usr/bin/env python3
"""`volume attach --standby` succeeds if the standby has taken over before the command has seen it serve.

The command is paused while it waits for the gateway. Meanwhile the standby begins to serve, and gets its first write.
"""

from rig import *

with Cluster(gateways=2) as c:
    assert Nbd(c.volume("guest", "16M")).write(0, b"A" * 4096) == 0
    attachments = lambda: json.loads(c.sh("volume", "show", "guest", "--json"))["attachments"]
    of_g1 = lambda: next((it for it in attachments() if it["node"] == "g1"), {})

    c.kill("g1")
    command = ["stonework", "volume", "attach", "guest", "--node", "g1", "--standby", "--wait", "150"]
    c.p["command"] = attach = subprocess.Popen(command, env=c.env(), stdout=-1, stderr=-2, text=True)
    c.wait(of_g1)
    c.pause("command")

    c.start("g1")
    c.wait(lambda: of_g1()["serving"])
    assert Nbd(of_g1()["uri"]).write(0, b"B" * 4096) == 0
    assert not of_g1()["standby"]

    c.resume("command")
    said = attach.communicate()[0].strip()
    say("the command says:", said)
    assert attach.returncode == 0 or "another mode" in said, "the command has failed for another reason"
    verdict(attach.returncode != 0, "the command has failed, though its standby is now the holder")
