"""Moves a running guest with the QMP commands that UPGRADING.md prints, and then restarts the new gateway.

The guest began with `reconnect-delay`, as GUESTS.md demands, so a gateway's restart must be only a pause (P45, P22).
The commands are read from the page itself: $UPGRADING_MD, or docs/UPGRADING.md of the tree that holds rig.py.
The old disk is a volume of the same cluster, since its release makes no difference.
With `control` the guest is not moved.
"""

import json
import os
import re

import rig
from rig import M
from upgrade_rig import Qemu, Site, main, nbd_options


def printed_commands(uri):
    tree = os.path.dirname(os.path.abspath(rig.__file__)) + "/../.."
    with open(os.environ.get("UPGRADING_MD", f"{tree}/docs/UPGRADING.md")) as file:
        text = file.read()
    commands = {}
    for found in re.finditer(r'\{"execute"', text):
        command = json.JSONDecoder().raw_decode(text, found.start())[0]
        commands[command["execute"]] = command.get("arguments", {})
    commands["blockdev-add"].update(nbd_options(uri))
    return commands


def case(is_control):
    with Site(tcp=True, capacity=[128 * M] * 6) as cluster, Qemu(cluster.d) as qemu:
        old = nbd_options(cluster.volume("before", "16M"))
        qemu.call("blockdev-add", {**old, "node-name": "old", "discard": "unmap", "reconnect-delay": 86400})
        guest = qemu.guest("old")
        assert guest.write(0, b"a" * 4096) == 0

        if not is_control:
            commands = printed_commands(cluster.volume("after", "16M"))
            status = lambda: qemu.call("query-jobs")[0]["status"]
            for command, awaited in [
                ("blockdev-add", None),
                ("blockdev-mirror", "ready"),
                ("job-complete", "concluded"),
            ]:
                qemu.call(command, commands[command])
                cluster.wait(lambda awaited=awaited: not awaited or status() == awaited)
            assert "error" not in qemu.call("query-jobs")[0]
            for command in ["job-dismiss", "blockdev-del"]:
                qemu.call(command, commands[command])
            cluster.sh("volume", "detach", "before")
        assert guest.write(4096, b"b" * 4096) == 0

        cluster.stop("g0")
        cluster.start("g0")
        if errno := guest.write(8192, b"c" * 4096):
            return f"after the move, a restart of the gateway fails the guest's write: {os.strerror(errno)}"
        assert guest.read(0, 12288) == b"a" * 4096 + b"b" * 4096 + b"c" * 4096


main(case)
