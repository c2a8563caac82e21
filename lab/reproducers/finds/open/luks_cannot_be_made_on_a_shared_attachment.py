"""`qemu-img create -f luks`, as GUESTS prints it, works on every attachment that may write.

With `control` the attachment is exclusive.
"""
import subprocess

from leads_rig import CONTROL, Cluster, M, main


def play():
    with Cluster(capacity=200 * M) as c:
        c.sh("volume", "create", "v", "--size", "64M")
        uri = c.sh("volume", "attach", "v", "--mode", "exclusive" if CONTROL else "shared")
        words = ["qemu-img", "create", "--object", "secret,id=key,data=secret", "-f", "luks", "-o", "key-secret=key,iter-time=100", uri, "32M"]
        made = subprocess.run(words, capture_output=True, text=True, check=False)
        assert not made.returncode or "encryption header" in made.stderr, made.stderr
        return made.stderr


main(play)
