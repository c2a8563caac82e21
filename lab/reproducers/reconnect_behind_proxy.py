#!/usr/bin/env python3
"""A client behind a TCP proxy sends a write and hangs up, and its successor writes the same block.

The proxy passes the old write on late, and the hang-up later still. Its host acknowledges the gateway's probe meanwhile,
so the gateway sees just what a live client with two connections would show it. So a client that would use four must
get by with one, both by default and if the gateway is `told` of the proxy by `behind_proxy`. With `hasty`, the departed
client has sent its write without waiting for the reply that opens the volume, and the proxy passes the open on late as well.
That client has not even waited for the gateway's greeting, unless `greeted`. That breaks NBD, and the proxy's connection is
then the newest. With `paced`, the proxy negotiates by itself and only then sends the write, so it is a new client in every
way. If that write is made, the older connection must write no more. With `split`, it only passes the client's bytes
on, but with a pause after the negotiation.
With `reattached`, it opens the volume by name,
and the volume is detached and attached again before the open arrives.
"""

from rig import *

is_told, is_hasty = "told" in sys.argv, "hasty" in sys.argv
is_greeted, is_reattached = "greeted" in sys.argv, "reattached" in sys.argv
is_paced = "paced" in sys.argv
is_blind = is_hasty and not is_greeted and not is_paced
settings = "behind_proxy = true\n" * is_told + 'named_volumes = ["guest"]' * is_reattached

with Cluster(tcp=True, gateway_toml=settings) as c:
    uri = c.volume("guest", "16M")
    if is_reattached:
        uri = uri.rsplit("/", 1)[0] + "/guest"
    with open(image := f"{c.d}/image", "wb") as file:
        file.write(os.urandom(16 * M))
    subprocess.run(["nbdcopy", "--connections=4", "--threads=4", image, uri], check=True)
    subprocess.run(["qemu-img", "compare", "-f", "raw", "-F", "raw", image, uri], check=True)

    proxy = None if is_hasty and not is_greeted else Nbd(uri, opens=not is_hasty)
    old_client, old_at_proxy = socket.socketpair()
    name = uri.rsplit("/", 1)[1].encode()
    negotiation = struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name
    old_client.sendall(negotiation * is_blind + Nbd.head(WRITE, 0, 4096) + b"O" * 4096)
    old_client.close()

    new = Nbd(uri)
    assert new.write(0, b"N" * 4096) == 0
    if is_reattached:
        c.sh("volume", "detach", "guest")
        c.attach("guest")
    if is_greeted:
        proxy.open()
    proxy = proxy or Nbd(uri, opens=is_paced)
    if "split" in sys.argv:
        proxy.s.sendall(old_at_proxy.recv(len(negotiation)))
        proxy.s.recv(1, socket.MSG_PEEK)
    proxy.s.sendall(old_at_proxy.recv(1 << 16))
    try:
        proxy.get(10 * is_blind)
        proxy.reply()
    except EOFError:
        say("the gateway has dropped the old write")
    proxy.s.close()
    new = Nbd(uri) if is_reattached else new
    data = new.read(0, 4096)
    assert data in (b"N" * 4096, b"O" * 4096), "the block holds neither write"
    if is_paced and data == b"O" * 4096:
        new.s.sendall(Nbd.head(WRITE, 0, 4096) + b"M" * 4096)
        assert not new.s.recv(16), "the newest connection is not the only one that writes"
    verdict(data != b"N" * 4096, "a departed client's write replaced its successor's acknowledged one")
