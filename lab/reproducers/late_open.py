#!/usr/bin/env python3
"""A gateway's request to open a volume is late, or its response is lost, and the volume must open all the same.

With `late`, the network delays the request of a gateway that has restarted. The gateway gives up after 15 s, asks again,
and serves the volume. Then the first request arrives. With `lost`, the steward has fenced a holder that was paused
amid its close, and the response to its reopening is lost. With `late claim`, the gateway has crashed, and the request is the
one by which its next process both claims the attachment and opens the volume.
"""

from rig import *

NAME, mode = "guest", (sys.argv[1:] or ["late"])[0]
# Whether the last TLS record is as long as a claim, and as a request to open.
is_petition = lambda data: data[-80:-75] == b"\x17\x03\x03\x00\x4b"
spared_claims = threading.Semaphore(mode == "late" and "claim" not in sys.argv)
armed, caught, release, down = threading.Event(), threading.Event(), threading.Event(), threading.Event()


def relay(gateway, port):
    """Passes TLS through."""
    try:
        manager = socket.create_connection(("127.0.0.1", port))
    except OSError:
        return gateway.close()
    muted = threading.Event()

    def responses():
        try:
            while data := manager.recv(1 << 16):
                if muted.is_set():
                    break
                gateway.sendall(data)
            gateway.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    threading.Thread(target=responses, daemon=True).start()
    try:
        while not down.is_set() and (data := gateway.recv(1 << 16)):
            if armed.is_set() and is_petition(data) and not spared_claims.acquire(False):
                armed.clear()
                caught.set()
                if mode == "late":
                    release.wait()
                else:
                    muted.set()
                    down.set()
            manager.sendall(data)
    except OSError:
        pass
    time.sleep(1)
    gateway.close()
    manager.close()


def proxy(listener, port):
    while True:
        gateway = listener.accept()[0]
        gateway.close() if down.is_set() else threading.Thread(target=relay, args=(gateway, port), daemon=True).start()


def works(uri):
    try:
        return Nbd(uri, timeout=5).write(0, b"x" * 4096) == 0
    except (OSError, EOFError) as error:
        say("  the guest:", repr(error)[:150])


with Cluster(gateways=2) as c:
    threading.Thread(target=proxy, args=(socket.create_server(("127.0.0.1", c.port + 9)), c.port), daemon=True).start()
    c.kill("g0")
    c.edit("g0", lambda text: text.replace(f':{c.port}"', f':{c.port + 9}"'))
    c.start("g0")
    uri = c.volume(NAME, "16M")
    assert works(uri)
    if mode == "late":
        if "claim" not in sys.argv:
            # Only a volume that was released is opened by a request of its own.
            c.p["g0"].terminate()
            c.p["g0"].wait()
        c.kill("g0")
        armed.set()
        c.start("g0")
        assert caught.wait(10)
        say("the gateway has restarted, and its request is held up")
        assert Nbd(uri).write(0, b"x" * 4096) == 0
        say("it has asked again, and the guest writes")
        release.set()
        say("the first request arrives")
    else:
        # The claim opens the volume.
        servers = c.restart_without_quorum("g0", uri)
        c.pause("g0")
        c.resume(*servers)
        Nbd(c.attach(NAME, 1, "--mode", "read-only"), timeout=90).read(0, 4096)
        assert "the steward deposes a holder" in c.log("manager")
        say("the steward has fenced the paused holder, for a reader")
        armed.set()
        c.resume("g0")
        assert caught.wait(60)
        say("the holder opens the volume again, and its link to the manager breaks for 1 s")
        time.sleep(1)
        down.clear()
    time.sleep(2)
    say("no fault is left")
    for _ in range(int(os.environ.get("WAIT", 90)) // 15):
        if served := works(uri):
            break
        time.sleep(15)
    print(c.sh("volume", "show", NAME), c.sh("status", check=False), sep="\n")
    if not served:
        say(
            "`volume attach --force`:",
            c.sh("volume", "attach", NAME, "--node", "g0", "--force", "--wait", 5, check=False)[:200],
        )
    verdict(not served, "the volume stays closed at its gateway")
