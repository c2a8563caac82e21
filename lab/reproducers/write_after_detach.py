#!/usr/bin/env python3
"""Once `volume detach` has succeeded, no write that the old guest sends is acknowledged.

The network delays all that the manager sends: to the gateway for good, and to the servers for 3 s. An argument names
another command that ends the attachment: `takeover` gives the volume to a library client with `volume attach --force`, and
`standby` to a gateway that already serves it as a standby. `revoke` and `remove` end the gateway itself.
`delete` ends the volume, and `new-key` the gateway's key. With `read` besides, the guest must not be able to read.
`forgotten` revokes the key of a gateway that the manager has lost with its database.
`unlisted` removes a gateway whose attachment is missing from the old copy that the manager runs on.
"""

from rig import *


def copy(source, sink, is_open):
    try:
        while data := source.recv(1 << 16):
            is_open.wait()
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)
    except OSError:
        pass


def relay(listener, port, is_open):
    always = threading.Event()
    always.set()
    while True:
        near = listener.accept()[0]
        try:
            far = socket.create_connection(("127.0.0.1", port))
        except OSError:
            near.close()
            continue
        for arguments in [(near, far, always), (far, near, is_open)]:
            threading.Thread(target=copy, args=arguments, daemon=True).start()


def route(c, names, port):
    """Puts a relay between these nodes and the manager. It passes responses on while the returned event is set."""
    is_open = threading.Event()
    is_open.set()
    listener = socket.create_server(("127.0.0.1", port))
    threading.Thread(target=relay, args=(listener, c.port, is_open), daemon=True).start()
    for name in names:
        c.kill(name)
        c.wait(lambda: name not in c.servers_up())
        c.edit(name, lambda text: text.replace(f':{c.port}"', f':{port}"'))
        c.start(name)
    return is_open


COMMANDS = {
    "detach": "volume detach guest",
    "takeover": "volume attach guest --node program --force",
    "standby": "volume attach guest --node g1 --force",
    "revoke": "revoke g0",
    "remove": "node remove g0 --force",
    "delete": " ".join(["volume delete guest --force", *PURGE]),
    "forgotten": "revoke {key}",
    "unlisted": "node remove g0",
}
mode = (sys.argv[1:] or ["detach"])[0]

with Cluster(gateways=2) as c:
    to_servers, to_gateway = route(c, [f"s{i}" for i in range(6)], c.port + 8), route(c, ["g0"], c.port + 9)
    to_standby = route(c, ["g1"], c.port + 5)
    # A cluster without groups is `ok` however few servers are up.
    c.wait(lambda: len(c.servers_up()) == 6)
    c.sh("status", "--wait-ok", 60)
    c.sh("join", c.token("client", "program"), "--dir", f"{c.d}/program")
    if mode == "unlisted":
        c.pause("manager")
        shutil.copytree(f"{c.d}/mgr", f"{c.d}/copy")
        c.resume("manager")
    guest = Nbd(c.volume("guest", "16M"))
    assert guest.write(0, b"A" * 4096) == 0

    key = c.sh("key", "show", f"{c.d}/g0/gateway.key")
    if mode in ["forgotten", "unlisted"]:
        to_gateway.clear()
        c.kill("manager")
        shutil.rmtree(f"{c.d}/mgr")
        if mode == "unlisted":
            os.rename(f"{c.d}/copy", f"{c.d}/mgr")
        c.start("manager")
        c.wait(lambda: "guest" in c.sh("volume", "list", check=False))
        c.wait(lambda: "makes changes again" in c.sh("manager", "resume", check=False))
        c.sh("status", "--wait-ok", 60)
    if mode == "forgotten":
        assert not json.loads(c.sh("node", "list", "--json")), "the gateway was meant to be forgotten"
    if mode == "standby":
        c.attach("guest", 1, "--standby")
        # Otherwise it would soon pass the fence on to the servers itself.
        to_standby.clear()
    to_servers.clear()
    to_gateway.clear()
    threading.Timer(3, to_servers.set).start()
    threading.Timer(3, to_standby.set).start()
    if mode == "new-key":
        c.sh("join", c.token("new-key", "g0"), "--dir", f"{c.d}/g0")
    else:
        c.sh(*COMMANDS[mode].format(key=key).split())
    say("the command has succeeded")

    if "read" in sys.argv:
        try:
            data = guest.read(0, 4096)
        except (EOFError, OSError) as error:
            assert not isinstance(error, TimeoutError), "the read hangs"
            data = None
        verdict(data, "a read that was sent afterwards has been answered")

    try:
        is_acknowledged = guest.write(0, b"B" * 4096) == 0
    except EOFError:
        is_acknowledged = False
    verdict(is_acknowledged, "a write that was sent afterwards has been acknowledged")
