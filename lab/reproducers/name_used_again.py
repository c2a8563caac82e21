#!/usr/bin/env python3
"""After a back-up the admin deletes `v` and makes another, on which a guest runs. The manager is then restored.

The gateway calls before the servers have shown the deletion. The new volume must get its name back.

With `late`: the old volume's servers are away, so its name is not free. A manager on a back-up from before the old volume makes the other `v`, and is lost in turn.
The gateway first calls after `resume`. The old volume must lose its name. The admin gives it that name again, and the gateway must serve both volumes.
"""

from rig import *

SERVERS = [f"s{index}" for index in range(6)]
# They are most of the servers, since a first volume waits for most.
NEW_SERVERS = [f"s{index}" for index in range(6, 13)]
IS_LATE = "late" in sys.argv


def read(uri):
    try:
        return Nbd(uri).read(0, 4)
    except OSError as error:
        return error


def count_up():
    return sum(it["up"] for it in json.loads(c.sh("server", "list", "--json")))


def back_up(name):
    c.sh("manager", "backup", f"{c.d}/{name}", "--config", c.config("manager"))


def restore(name):
    c.kill("manager")
    shutil.rmtree(f"{c.d}/mgr")
    c.sh("manager", "restore", f"{c.d}/{name}", "--config", c.config("manager"))
    c.start("manager")


with Cluster() as c:
    if IS_LATE:
        for server in SERVERS:
            c.kill(server)
        c.wait(lambda: count_up() == 0)
        for index in range(6, 13):
            c._add_server(index, None)
        c.wait(lambda: count_up() == len(NEW_SERVERS))
        back_up("first")
        for server in SERVERS:
            c.start(server)
        for server in NEW_SERVERS:
            c.kill(server)
        c.wait(lambda: [it["name"] for it in json.loads(c.sh("server", "list", "--json")) if it["up"]] == SERVERS)
    # The back-up then has every group that a small volume on these servers may get.
    c.sh("volume", "create", "wide", "--size", "64G", "--code", "4+2")
    c.volume("v", "16M", "--code", "4+2")
    old = json.loads(c.sh("volume", "show", "v", "--json"))["id"]
    back_up("backup")
    for server in SERVERS * IS_LATE:
        c.kill(server)
    c.sh("volume", "delete", "v", "--force", *PURGE, "--wait", 0)
    if IS_LATE:
        assert "not free yet" in c.sh("volume", "create", "v", "--size", "16M", "--code", "4+2", check=False), "a name is used again before its deletion is confirmed"
        restore("first")
        for server in NEW_SERVERS:
            c.start(server)
        c.wait(lambda: "makes changes again" in c.sh("manager", "resume", "--force", "--manager-key", f"{c.d}/manager.key", check=False))
        c.wait(lambda: count_up() == len(NEW_SERVERS))
    c.sh("volume", "create", "v", "--size", "16M", "--code", "4+2")
    uri = c.attach("v", 0, "--wait", 60)
    Nbd(uri).write(0, b"A" * 4096)
    new = json.loads(c.sh("volume", "show", "v", "--json"))["id"]

    def show_new():
        return [it for it in json.loads(c.sh("volume", "list", "--json")) if it["id"] == new and it["attachments"]]

    slow = ["g0"] if IS_LATE else SERVERS
    c.pause(*slow)
    restore("backup")
    for server in SERVERS * IS_LATE:
        c.start(server)
    if not IS_LATE:
        # The manager takes seconds to refuse, in which the gateway calls.
        c.wait(lambda: "too few servers" in c.sh("volume", "list", check=False))
        c.resume(*slow)
    c.wait(lambda: str(new) in c.sh("volume", "list", "--json", check=False))
    c.wait(lambda: IS_LATE or show_new())
    c.wait(lambda: "makes changes again" in c.sh("manager", "resume", check=False))

    if IS_LATE:
        assert "no volume named" in c.sh("volume", "show", "v", check=False), "the name means the volume that the admin had deleted"
        c.sh("manager", "rename", f"recovered-volume-{old}", "v")
        c.resume(*slow)
        assert read(c.attach("v", 0, "--wait", 60)) == bytes(4), "the deletion was meant to be lost"
        verdict(read(uri) != b"AAAA", "an older volume of the same name has taken the disk of a running guest")
    else:
        verdict(show_new()[0]["name"] != "v", "the volume that a gateway holds has lost its name")
