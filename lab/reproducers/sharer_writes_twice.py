#!/usr/bin/env python3
"""A sharer's QEMU loses its connection amid a write of X, and sends that again. Meanwhile another sharer has read X and written Y.

Y must stay. The QEMU is remote, so it must be refused, and its successor must write once it is attached anew.
The argument says how the connection is lost:

  crash    The gateway is killed.
  restart  The gateway is stopped by SIGTERM.
  cut      The gateway runs on, and a TCP proxy that has kept the reply back hangs up on the QEMU alone.

The write is one of `zeros`, if that is given. With `parts`, it is too large for the gateway's memory.
With `exclusive`, nobody else writes, and the QEMU must get no error.
"""

from doubts import unless_refused
from muting_proxy import Proxy
from rig import *
from tls import expect_proxies
from tunnel import Tunnel

how, is_shared, is_zeros = sys.argv[1], "exclusive" not in sys.argv, "zeros" in sys.argv
X, Y = bytes(4096) if is_zeros else b"X" * 4096, b"Y" * 4096

with Cluster(gateways=2, tcp=True, gateway_toml=f"memory_bytes = {512 * M}") as c:
    c.sh("volume", "create", "v", "--size", "64M")
    expect_proxies(c)
    tunnel = Tunnel(c.attach("v", 0, "--mode", "shared" if is_shared else "exclusive"))
    uri = tunnel.uri
    other = Nbd(c.attach("v", 1, "--mode", "shared" if is_shared else "read-only"))
    assert (other if is_shared else Nbd(uri)).write(0, b"A" * 4096) == 0

    proxy = Proxy(tunnel.port)
    server = f"server.type=inet,server.host=127.0.0.1,server.port={proxy.listener.getsockname()[1]}"
    options = f"driver=nbd,{server},export={uri.rsplit('/', 1)[1]},reconnect-delay={3 if is_shared else 86400}"
    write = "write -z" if is_zeros else f"write -P {X[0]}"
    length = "32M" if "parts" in sys.argv else "64K"
    commands = ["-c", f"{write} 0 {length}", "-c", f"{write} 32M {length}"]
    qemu = subprocess.Popen(["qemu-io", "--image-opts", options, *commands], stdout=subprocess.PIPE, text=True)
    try:
        c.wait(lambda: other.read(0, 4096) == X)
        if how == "restart":
            c.p["g0"].terminate()
            c.p["g0"].wait()
        if how != "cut":
            c.kill("g0")
        assert not is_shared or other.write(0, Y) == 0
        if how != "cut":
            c.start("g0")
            c.wait(lambda: c.log("g0").count("serving v (") == 2)
        proxy.cut()
        say(output := qemu.communicate(timeout=120)[0])
    finally:
        qemu.kill()

    if is_shared:
        assert not unless_refused(uri), "the QEMU is not refused"
        assert Nbd(Tunnel(c.attach("v", 0, "--mode", "shared", "--force")).uri).write(32 * M, Y) == 0
    else:
        assert f"at offset {32 * M}" in output and "failed" not in output, "the QEMU could not go on"
    verdict(other.read(0, 4096) != (Y if is_shared else X), "a write took effect twice, over an acknowledged one")
