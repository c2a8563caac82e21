#!/usr/bin/env python3
"""A guest on LUKS writes 20 MiB in one request. QEMU sends it in pieces of 1 MiB, and would repeat them all after a late one's ENOSPC.

Another sharer reads X in the first block, and writes Y there. The guest is continued, and Y must stay (P78).
There is no fault. The control has no LUKS.
"""

import subprocess
from unittest.mock import patch

from rig import M
from writes_kit import IS_CONTROL, Guest, main, sharers_beside_a_hog, small_cluster

SECRET = ["--object", "secret,id=key,data=secret"]
FORMAT = "raw" if IS_CONTROL else "luks,key-secret=key"
CHEAP_KEY = "key-secret=key,iter-time=10,hash-alg=ripemd160"


def succeeds(uri: str, command: str) -> bool:
    export, path = uri.removeprefix("nbd+unix:///").split("?socket=")
    options = f"driver={FORMAT},file.driver=nbd,file.export={export},file.server.type=unix,file.server.path={path}"
    words = ["qemu-io", *SECRET, "--image-opts", options, "-c", command]
    return subprocess.run(words, check=False, timeout=200).returncode == 0


class QemuWithFormat(subprocess.Popen):
    def __init__(self, words: list[str], pass_fds: list[int]) -> None:
        super().__init__([it.replace("format=raw", f"format={FORMAT}") for it in words] + SECRET, pass_fds=pass_fds)


def case() -> str | None:
    with small_cluster() as c:
        uri, others_uri = sharers_beside_a_hog(c)
        if not IS_CONTROL:
            header = f"{c.d}/header"
            subprocess.run(["qemu-img", "create", "-q", *SECRET, "-f", "luks", "-o", CHEAP_KEY, header, "4k"], check=True)
            copy = ["qemu-img", "convert", "-n", "--target-is-zero", "-f", "raw", "-O", "raw", header, others_uri]
            c.wait(lambda: subprocess.run(copy, check=False).returncode == 0)
        c.wait(lambda: succeeds(others_uri, "write -q 0 1M"))
        with patch("subprocess.Popen", QemuWithFormat):
            guest = Guest(c, uri)
        guest.write([0], 20 * M)
        guest.run_out_of_room(c)

        c.sh("volume", "delete", "hog", "--force")
        assert succeeds(others_uri, f"read -q -P {ord('X')} 0 4k")
        c.wait(lambda: succeeds(others_uri, f"write -q -P {ord('Y')} 0 4k"))
        assert not any(guest.carry_on(c)), "the guest has got an error"
        return None if succeeds(others_uri, f"read -q -P {ord('Y')} 0 4k") else "a write took effect twice, over an acknowledged one"


main(case)
