#!/usr/bin/env python3
"""A sharer's QEMU has the replies to all its writes, when its gateway is stopped and started. It then writes those places anew.

None of the new writes may fail. The gateway gets SIGTERM for `restart`, and is killed for `crash`.
With `equal`, the new writes have the old ones' data. With `tcp`, the QEMU has no Unix socket.
With `flushed`, only the last of several tries counts, and a flush follows each.
"""

from urllib.parse import urlparse

from doubts import has_doubt
from rig import *

PLACES = 16


def failed_writes(qemu: subprocess.Popen, pattern: int) -> int:
    """Has all the writes in flight at once, so that each has a cookie of its own."""
    assert qemu.stdin and qemu.stdout
    output = ""
    for command in [*(f"aio_write -P {pattern} {place}M 4k" for place in range(PLACES)), "aio_flush"]:
        print(command, file=qemu.stdin, flush=True)
        output += until_prompt(qemu)
    assert output.count("wrote") + output.count("failed") == PLACES, output
    return output.count("failed")


def until_prompt(qemu: subprocess.Popen) -> str:
    assert qemu.stdout
    output = ""
    while not output.endswith("qemu-io> "):
        character = qemu.stdout.read(1)
        assert character, f"qemu-io has ended: {output}"
        output += character
    return output


with Cluster(tcp="tcp" in sys.argv) as c:
    c.sh("volume", "create", "v", "--size", f"{PLACES}M")
    uri = urlparse(c.attach("v", 0, "--mode", "shared"))
    server = f"inet,server.host={uri.hostname},server.port={uri.port}" if uri.port else f"unix,server.path={uri.query.removeprefix('socket=')}"
    command = ["qemu-io", "--image-opts", f"driver=nbd,server.type={server},export={uri.path[1:]},reconnect-delay=86400"]
    qemu = c.p["qemu"] = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    until_prompt(qemu)
    assert failed_writes(qemu, 1) == 0

    if sys.argv[1] == "restart":
        c.p["g0"].terminate()
        c.p["g0"].wait()
    c.wait(lambda: not has_doubt(c))
    c.kill("g0")
    c.start("g0")
    errors = failed_writes(qemu, 1 if "equal" in sys.argv else 2)
    for _ in range(80 * ("flushed" in sys.argv)):
        print("flush", file=qemu.stdin, flush=True)
        until_prompt(qemu)
        errors = failed_writes(qemu, 3)
    say(f"{errors} of {PLACES} new writes have failed")
    verdict(errors > 0, "a write that was never sent before got EIO")
