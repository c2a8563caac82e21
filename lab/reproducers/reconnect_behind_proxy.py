#!/usr/bin/env python3
"""A client behind a TCP proxy sends a write and hangs up, and its successor writes the same block.

The proxy passes the old write on late, and the hang-up later still. Its host acknowledges the gateway's probe meanwhile,
so the gateway sees just what a live client with two connections would show it. So a client that would use four must
get by with one, both by default and if the gateway is `told` of the proxy by `behind_proxy`. In both cases, the gateway
must not start without TLS.

With `hasty`, the proxy passes the open on late as well. The departed client has not even waited for the gateway's
greeting, unless `greeted`. That breaks NBD, and the proxy's connection is then the newest. With `paced`, the proxy
negotiates by itself and only then sends the write. With `split`, it only passes the client's bytes on, but with a pause
after the negotiation. None of those three can have the departed client's part of a handshake.
With `reattached`, it opens the volume by name, and the volume is detached and attached again before the open arrives.
With `deposed`, the steward has first taken the volume from the paused gateway.
"""

from contextlib import suppress

from rig import *
from tls import TlsNbd, expect_proxies
from tunnel import Tunnel

is_told, is_hasty = "told" in sys.argv, "hasty" in sys.argv
is_greeted, is_reattached = "greeted" in sys.argv, "reattached" in sys.argv
is_paced, is_deposed = "paced" in sys.argv, "deposed" in sys.argv
is_blind = is_hasty and not is_greeted and not is_paced
told = "behind_proxy = true\n" * is_told

with Cluster(tcp=True, gateway_toml='named_volumes = ["guest"]' * is_reattached) as c:
    with open(c.config("g0")) as file, open(plain := f"{c.d}/g0/plain.toml", "w") as copy:
        copy.write(told + file.read().replace("behind_proxy = false", ""))
    refusal = subprocess.run(["stonework", "gateway", "--config", plain], capture_output=True, text=True, timeout=60)
    assert refusal.returncode and "behind_proxy = false" in refusal.stderr and "TLS" in refusal.stderr, refusal.stderr

    if is_deposed:
        c.kill("manager")
        c.edit("manager", lambda text: "holder_grace_seconds = 1\n" + text)
        c.start("manager")
        c.sh("status", "--wait-ok", 120)
    expect_proxies(c, told)
    uri = c.volume("guest", "16M")
    if is_reattached:
        uri = uri.rsplit("/", 1)[0] + "/guest"
    with open(image := f"{c.d}/image", "wb") as file:
        file.write(os.urandom(16 * M))
    tunnelled = Tunnel(uri).uri
    subprocess.run(["nbdcopy", "--connections=4", "--threads=4", image, tunnelled], check=True)
    subprocess.run(["qemu-img", "compare", "-f", "raw", "-F", "raw", image, tunnelled], check=True)

    proxy = None if is_hasty and not is_greeted else TlsNbd(uri, opens=not is_hasty)
    name = uri.rsplit("/", 1)[1].encode()
    negotiation = struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name
    held = negotiation * is_blind + Nbd.head(WRITE, 0, 4096) + b"O" * 4096

    new = TlsNbd(uri)
    assert new.write(0, b"N" * 4096) == 0
    if is_deposed:
        c.pause("g0")
        c.wait(lambda: "the steward deposes" in c.log("manager"))
    if is_reattached:
        c.sh("volume", "detach", "guest")
        c.attach("guest", 0, "--wait", 0)
        c.resume("g0")
        c.attach("guest")
    if is_greeted:
        proxy.open()
    with suppress(EOFError, ConnectionError):
        proxy = proxy or Nbd(uri.replace("nbds:", "nbd:"), opens=is_paced)
        if "split" in sys.argv:
            proxy.s.sendall(held[: len(negotiation)])
            proxy.s.recv(1, socket.MSG_PEEK)
            held = held[len(negotiation) :]
        proxy.s.sendall(held)
        proxy.get(10 * is_blind)
        say("the old write has ended with errno", proxy.reply()[0])
    data = (TlsNbd(uri) if is_reattached else new).read(0, 4096)
    assert data in (b"N" * 4096, b"O" * 4096), "the block holds neither write"
    verdict(data != b"N" * 4096, "a departed client's write replaced its successor's acknowledged one")
