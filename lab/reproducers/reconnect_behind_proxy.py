#!/usr/bin/env python3
"""L7: a client behind a TCP proxy sends a write and hangs up, and its successor writes the same block.

The proxy passes the old write on late, and the hang-up later still. Its host acknowledges the gateway's probe meanwhile,
so the gateway sees just what a live client with two connections would show it. With `told`, the gateway has
`behind_proxy` set, and a client that would use four connections must then get by with one. With `hasty` too, the departed
client has sent its write without waiting for the reply that opens the volume, and the proxy passes the open on late as well.
"""

from rig import *

is_told, is_hasty = "told" in sys.argv, "hasty" in sys.argv

with Cluster(tcp=True, gateway_toml="behind_proxy = true" * is_told) as c:
    uri = c.volume("guest", "16M")
    if is_told:
        with open(image := f"{c.d}/image", "wb") as file:
            file.write(os.urandom(16 * M))
        subprocess.run(["nbdcopy", "--connections=4", "--threads=4", image, uri], check=True)
        subprocess.run(["qemu-img", "compare", "-f", "raw", "-F", "raw", image, uri], check=True)

    proxy = None if is_hasty else Nbd(uri)
    old_client, old_at_proxy = socket.socketpair()
    old_client.sendall(Nbd.head(WRITE, 0, 4096) + b"O" * 4096)
    old_client.close()

    new = Nbd(uri)
    assert new.write(0, b"N" * 4096) == 0
    proxy = proxy or Nbd(uri)
    proxy.s.sendall(old_at_proxy.recv(1 << 16))
    try:
        proxy.reply()
    except EOFError:
        say("the gateway has dropped the old write")
    proxy.s.close()
    verdict(new.read(0, 4) != b"NNNN", "a departed client's write replaced its successor's acknowledged one")
