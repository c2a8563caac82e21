"""A dead sharer's unfinished write must not stop the reads of a shared volume for good.

One server is dead. Another lies: it answers the manager, and no client. A sharer's read may wait meanwhile. It must not
fail, and must end once the dead server is back, while the liar stays silent. So must every later read.

With the argument `control`, the liar is dead as well. Another argument is the code, and 4+2 is the default.
"""

import json
import os
import re
import select
import subprocess
import sys
import time

from rig import READ, Cluster, Nbd, say, verdict

DEFECT = "a read of a block with n − f correct members has waited 30 s"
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

    # Wherever the log is, these and s5 include two of its members.
    paused = [f"s{index}" for index in range(4, SERVERS) if index != 5]
    cluster.pause("s5", *paused)
    assert not ends(doomed, 5, lambda disk: disk.write(8192, b"B" * 4096))
    cluster.kill("g1")
    cluster.kill("s5")
    if "control" in sys.argv:
        cluster.kill("s0")
    else:
        subprocess.run([*lie, "silent"], check=True)
    cluster.resume(*paused)
    say("s5 is dead, s0 answers no client, and a dead sharer has left one write unfinished")

    early = Nbd(uri, timeout=30)
    early.s.sendall(Nbd.head(READ, 0, 4096))
    select.select([early.s], [], [], 20)
    cluster.start("s5")
    assert early.reply()[0] == 0 and early.get(4096) == b"A" * 4096
    early.s.close()

    cluster.sh("volume", "detach", "shared", "--node", "g1", "--wait", "120")
    for _ in range(120):
        if not ends(uri, 30, lambda disk: disk.read(0, 4096)):
            print(cluster.sh("status", check=False))
            verdict(True, DEFECT)
        time.sleep(1)
    verdict(False, DEFECT)
