"""Moves a guest with the commands that UPGRADING.md prints, and then restarts the new gateway (P97, P45, P22).

QEMU gets its disk as GUESTS.md says, with `reconnect-delay`. It must keep that, and with `luks` its encryption too.
With `tcp` the gateway has a port. The old disk is a volume of the same cluster, since its release makes no difference.
QEMU's monitor stands in for the guest's system. $UPGRADING_MD names another page.
"""

import json
import os
import re
import subprocess
import sys

import rig
from rig import M
from upgrade_rig import Qemu, Site, connect, main, nbd_options

IS_LUKS, IS_TCP = "luks" in sys.argv, "tcp" in sys.argv
TREE = os.path.dirname(os.path.abspath(rig.__file__)) + "/../.."

# qemu-img gives up if its timing of the hash ends within one tick of the kernel, as that of SHA-256 can.
QUICK_HASH = "-o iter-time=10,hash-alg=ripemd160"


def printed(words):
    """The page's lines of shell and its QMP commands, with these words for its placeholders."""
    with open(os.environ.get("UPGRADING_MD", f"{TREE}/docs/UPGRADING.md")) as file:
        text = file.read().split("## A guest that keeps running")[1]
    if IS_TCP:
        text = text.replace('{"type": "unix", "path": "PATH"}', re.search(r'`(\{"type": "inet".*?\})`', text)[1])
    text = re.sub(rf"\b({'|'.join(words)})\b", lambda found: str(words[found[0]]), text)
    commands = [json.JSONDecoder().raw_decode(text, it.start())[0] for it in re.finditer(r'\{"execute"', text)]
    return re.findall(r"(?m)^ {7}([a-zA-Z].*)", text), commands


def case(_):
    with Site(tcp=IS_TCP, capacity=[128 * M] * 6) as c:

        def shell(line, uri=""):
            script, env = f'{line}\necho "$URI"', {**c.env(), "URI": uri}
            return subprocess.check_output(["bash", "-ec", script], cwd=c.d, env=env, text=True).split("\n")[-2]

        old = c.volume("before", "20M")
        options = ["-drive", f"file={old},file.reconnect-delay=86400,format=raw,if=virtio,discard=unmap"]
        if IS_LUKS:
            secret = "secret,id=key,file=after.key"
            shell("printf sesame >after.key")
            shell(f'qemu-img create -f luks --object {secret} -o key-secret=key {QUICK_HASH} "$URI" 16M', old)
            drive = f"file={old},file.reconnect-delay=86400,format=luks,key-secret=key,if=virtio"
            options = ["-object", secret, "-drive", drive]

        with Qemu(c.d, options) as qemu:

            def access(line):
                """QEMU prints the outcome on its own output, so a failure shows in its counters."""
                qemu.call("human-monitor-command", {"command-line": f'qemu-io virtio0 "{line}"'})
                stats = qemu.call("query-blockstats")[0]["stats"]
                return stats["failed_wr_operations"] == 0

            assert access("aio_write -P 97 0 1M") and access("aio_flush")
            words = {"NAME": "after", "HOST": "g0", "20G": "20M"}
            lines, commands = printed(words)
            uri = shell("\n".join(lines[:2]))
            disk = qemu.call(commands[0]["execute"])[0]["inserted"]
            assert disk["encrypted"] == IS_LUKS

            new = nbd_options(uri)
            words |= {"OLD": disk["node-name"], "BYTES": disk["image"]["virtual-size"], "EXPORT": new["export"]}
            words |= {"ADDRESS" if key == "host" else key.upper(): value for key, value in new["server"].items()}
            lines, (_, plain, encrypted, mirror, complete, dismiss, _) = printed(words)
            if IS_LUKS:
                shell(lines[2].replace(" -o ", f" {QUICK_HASH} -o "), uri)
            job = lambda: qemu.call("query-jobs")[0]
            for command, status in [(encrypted if IS_LUKS else plain, None), (mirror, "ready"), (complete, "concluded")]:
                qemu.call(command["execute"], command["arguments"])
                c.wait(lambda status=status: not status or job()["status"] in [status, "concluded"])
                assert not status or "error" not in job(), job()
                assert access("aio_write -P 98 1M 1M") and access("aio_flush")
            qemu.call(dismiss["execute"], dismiss["arguments"])
            assert disk["node-name"] not in [it["node-name"] for it in qemu.call("query-named-block-nodes")]
            c.sh("volume", "detach", "before")

            c.stop("g0")
            c.start("g0")
            if not (access("aio_write -P 99 2M 1M") and access("aio_flush")):
                return "after the move, a restart of the gateway fails the guest's write"

        image = {"driver": "luks", "key-secret": "key", "file": new} if IS_LUKS else new
        shell(f"qemu-img convert {f'--object {secret}' if IS_LUKS else ''} 'json:{json.dumps(image)}' -O raw out")
        with open(f"{c.d}/out", "rb") as file:
            assert file.read(3 * M) == b"a" * M + b"b" * M + b"c" * M
        stored = connect(uri)
        has_plain_text = any(b"a" * 64 in stored.read(index * M, M) for index in range(20))
        return IS_LUKS and has_plain_text and "the new volume holds plain text"


main(case)
