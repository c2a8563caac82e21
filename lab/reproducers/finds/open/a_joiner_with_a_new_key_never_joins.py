"""P7, P24 and P27: a drain ends, a server gets in sync by itself, and writes end beside f dead servers.

A server is drained, and the one that takes its shards gets a new key meanwhile, as INSTALL.md says: after `can-stop`.
Its seats keep the old key until the moves end, and those cannot end, since no peer serves the new key. It signs nothing
either, so the death of one other server stops the guest's writes.

With `control`, that server is only restarted.
"""
import sys

from leads_rig import Cluster, M, Nbd, SetUp, say

control = "control" in sys.argv


def play():
    with Cluster(capacity=400 * M) as c:
        uri = c.volume("v", "64M")
        guest = Nbd(uri)
        for index in range(32):
            guest.write(index * M, bytes([index + 1]) * M)
        c.sh("status", "--wait-ok", 60)

        c.sh("throttle", "64K")
        joiner = c.add_server()
        c.wait(lambda: joiner in c.up())
        c.sh("server", "drain", "s0", "--no-wait")
        c.wait(lambda: c.metrics(joiner).get("server_lacking_parts"))
        c.sh("server", "can-stop", joiner, "--wait", 30)
        say(f"{joiner} is taking the shards of s0, and `can-stop {joiner}` has succeeded")

        token = c.token("new-key", joiner)
        c.kill(joiner)
        if not control:
            say("join:", c.sh("join", token, "--dir", c.d, "--wait", 3, check=False).replace("\n", " "))
        c.start(joiner)
        c.sh("throttle", "off")

        found = []
        if c.run("status", "--wait-ok", 45).returncode:
            found.append("with every server up and no throttle, the drain has not ended after 45 s")
        say(c.sh("status", check=False))

        c.kill("s1")
        try:
            for index in range(8):
                guest.write(index * M, b"x" * M)
        except TimeoutError:
            found.append("beside one dead server, a write has not ended after 30 s")
        return "; ".join(found)


try:
    found = play()
except (SetUp, OSError, EOFError) as error:
    say("could not set the case up:", repr(error))
    sys.exit(2)
print(f"BUG: {found}" if found else "held: the drain ends, and so do writes beside a dead server")
sys.exit(int(bool(found)))
