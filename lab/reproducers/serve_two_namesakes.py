#!/usr/bin/env python3
"""A gateway holds a volume `v` that a restored manager cannot judge, and is given another volume of that name.

Both guests must keep their connections and their data. A client that asks for `v` by name must wait, since it may mean either.
"""

from rig import *

OLD, NEW = ([f"s{index}" for index in range(first, first + 6)] for first in (0, 6))


def count_up():
    return sum(it["up"] for it in json.loads(c.sh("server", "list", "--json")))


with Cluster(tcp=True, gateway_toml='named_volumes = ["v"]') as c:
    c.sh("volume", "create", "old", "--size", "16M")
    c.sh("manager", "backup", f"{c.d}/backup", "--config", c.config("manager"))
    for server in OLD:
        c.kill(server)
    c.wait(lambda: count_up() == 0)
    for index in range(6, 12):
        c._add_server(index, None)
    c.wait(lambda: count_up() == 6)
    c.sh("volume", "create", "v", "--size", "16M")
    first_uri = c.attach("v", 0, "--wait", 60)
    by_name = first_uri.rpartition("/")[0] + "/v"
    first = Nbd(by_name)
    assert first.write(0, b"A" * 4096) == 0

    c.pause("g0")
    for name in ["manager", *NEW]:
        c.kill(name)
    shutil.rmtree(f"{c.d}/mgr")
    c.sh("manager", "restore", f"{c.d}/backup", "--config", c.config("manager"))
    for name in ["manager", *OLD]:
        c.start(name)
    c.wait(lambda: "makes changes again" in c.sh("manager", "resume", check=False))
    c.sh("volume", "create", "v", "--size", "32M")
    c.resume("g0")

    second_uri = c.attach("v", 0, "--wait", 60)
    second = Nbd(second_uri)
    assert second.write(0, b"B" * 4096) == 0
    assert [Nbd(uri).size for uri in (first_uri, second_uri)] == [16 * M, 32 * M]
    try:
        Nbd(by_name, timeout=3)
        verdict(True, "a name that two volumes have has opened one of them")
    except TimeoutError:
        pass

    for server in NEW:
        c.start(server)
    c.wait(lambda: c.sh("volume", "list", "--json").count('"g0"') == 2)
    assert Nbd(by_name).size == json.loads(c.sh("volume", "show", "v", "--json"))["size_bytes"]
    guests = [first, second, Nbd(first_uri), Nbd(second_uri)]
    verdict([it.read(0, 1) for it in guests] != [b"A", b"B"] * 2, "a guest reads the other volume")
