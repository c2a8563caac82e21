"""H17: a collection of garbage must not stop the reads of a shared volume.

One server is dead. Another of the same group lies: it answers the manager, and no client. The m correct members serve the reads.
Then the manager has a dead sharer's write collected. It fences every reader and sharer, and the close cannot end.

With the argument `control`, the liar is dead as well, and so answers no roll call.
Another argument is the code. At 4+2, which is the default, the read waits: that is the price of N643.
"""

import json
import os
import re
import subprocess
import sys
import time

from rig import Cluster, Nbd, say, verdict

DEFECT = "a read of a block with m correct members has waited 30 s"
CODE = next((it for it in sys.argv[1:] if "+" in it), "4+2")
SERVERS = sum(map(int, CODE.split("+")))


def ends(uri, seconds, act):
    try:
        act(Nbd(uri, timeout=seconds))
        return True
    except TimeoutError:
        return False


def count_up(cluster):
    return sum(server["up"] for server in json.loads(cluster.sh("server", "list", "--json")))


def put_proxy_before_s0(cluster):
    """Returns the words of a command that sets the proxy's lie."""
    front, back = (f"127.0.0.1:{cluster.port + offset}" for offset in (10, 50))
    cluster.kill("s0")
    cluster.wait(lambda: count_up(cluster) == SERVERS - 1)
    addresses = f'listen = "{back}"\nadvertise = "{front}"\n'
    cluster.edit("s0", lambda text: addresses + re.sub(r"(?m)^(listen|advertise) .*", "", text))
    cluster.start("s0")
    cluster.wait(lambda: count_up(cluster) == SERVERS)

    config = cluster.config("s0")
    key = os.path.join(os.path.dirname(config), re.search(r'key_file = "(.*?)"', open(config).read())[1])
    lie = ["stonework-lab", "lie", "--key", key, "--listen", front]
    cluster.p["proxy"] = subprocess.Popen([*lie, "--upstream", back, "honest"], stderr=subprocess.DEVNULL)
    return lie


with Cluster(gateways=2, servers=SERVERS) as cluster:
    lie = put_proxy_before_s0(cluster)
    cluster.sh("volume", "create", "shared", "--size", "16M", "--code", CODE)
    uri, doomed = [cluster.attach("shared", gateway, "--mode", "shared") for gateway in (0, 1)]
    assert Nbd(uri).write(0, b"A" * 4096) == 0
    cluster.sh("status", "--wait-ok", "120")

    cluster.pause("s4", "s5")
    assert not ends(doomed, 5, lambda disk: disk.write(8192, b"B" * 4096))
    cluster.kill("g1")
    cluster.kill("s5")
    if "control" in sys.argv:
        cluster.kill("s0")
    else:
        subprocess.run([*lie, "silent"], check=True)
    cluster.resume("s4")
    say("s5 is dead, s0 answers no client, and a dead sharer has left one write unfinished")

    for _ in range(120):
        if not ends(uri, 30, lambda disk: disk.read(0, 4096)):
            print(cluster.sh("status", check=False))
            verdict(True, DEFECT)
        time.sleep(1)
    verdict(False, DEFECT)
