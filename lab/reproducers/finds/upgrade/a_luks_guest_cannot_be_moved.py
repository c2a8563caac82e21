"""Moves a running guest whose volume QEMU encrypts, as in GUESTS.md, with the steps of UPGRADING.md (P97).

The mirror is tried from the guest's disk and from the NBD node under it. One of them must get ready, and the new volume
must not hold plain text. The old disk is a volume of the same cluster. With `control` the guest's format is raw.
"""

import subprocess

from rig import M
from upgrade_rig import Qemu, Site, connect, main, nbd_options


def case(is_control):
    with Site(capacity=[128 * M] * 6) as cluster, Qemu(cluster.d) as qemu:
        old, new = cluster.volume("before", "64M"), cluster.volume("after", "64M")
        layer = {"driver": "raw"}
        if not is_control:
            # qemu-img gives up if its timing of the hash ends within one tick of the kernel, as that of SHA-256 can.
            secret = ["--object", "secret,id=key,data=sesame", "-o", "key-secret=key,iter-time=10,hash-alg=ripemd160"]
            subprocess.run(["qemu-img", "create", "-q", "-f", "luks", *secret, old, "60M"], check=True)
            qemu.call("object-add", {"qom-type": "secret", "id": "key", "data": "sesame"})
            layer = {"driver": "luks", "key-secret": "key"}
        qemu.call("blockdev-add", {**layer, "node-name": "old", "file": {**nbd_options(old), "node-name": "under"}})
        assert qemu.guest("old").write(0, b"PLAIN..." * 512) == 0
        qemu.call("blockdev-add", {**nbd_options(new), "node-name": "new", "discard": "unmap"})

        errors, job = [], lambda: qemu.call("query-jobs")[0]
        for device in ["under", "old"]:
            mirror = {"job-id": "move", "device": device, "target": "new", "sync": "full"}
            try:
                qemu.call("blockdev-mirror", {**mirror, "copy-mode": "write-blocking", "auto-dismiss": False})
            except AssertionError as refusal:
                errors.append(refusal.args[0][1]["error"]["desc"])
                continue
            cluster.wait(lambda: job()["status"] in ["ready", "concluded"])
            if job()["status"] == "ready":
                is_plain = connect(new).read(0, 8) == b"PLAIN..."
                return is_plain and not is_control and "the new volume holds plain text"
            errors.append(job()["error"])
            qemu.call("job-dismiss", {"id": "move"})
        return f"no mirror works: {errors}"


main(case)
