"""P86, P418: after a restore, names come back, and a rack is one fault.

A server joins after the manager's back-up. Its disk is swapped as the manager is lost. The restored manager calls it
`recovered-server-7`, and puts it into a failure domain of its own.

With `control` it restarts on its disk.
"""
import shutil

from leads_rig import CONTROL, Cluster, M, Nbd, commit, main, restore, say


def play():
    with Cluster(capacity=200 * M) as c:
        c.sh("manager", "backup", f"{c.d}/backup", "--config", c.config("m"))
        name = c.add_server()
        c.wait(lambda: len(c.up()) == 7)
        Nbd(c.volume("v", "64M")).write(0, b"x" * 8 * M)
        commit(c, "v")
        c.sh("status", "--wait-ok", 60)
        c.kill("m", name)
        if not CONTROL:
            shutil.rmtree(c.disk(name))
        c.start(name)
        restore(c, f"{c.d}/backup")
        say(c.sh("manager", "resume"))
        say(servers := c.sh("server", "list"))
        if " r6 " not in servers:
            return "the server has lost its name and its rack"


main(play)
