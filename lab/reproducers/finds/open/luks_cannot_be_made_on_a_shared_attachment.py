"""`qemu-img create -f luks`, as GUESTS prints it, works on every attachment that may write.

With `control` the attachment is exclusive.
"""
import subprocess

from leads_rig import CONTROL, Cluster, M, main


def play():
    with Cluster(capacity=200 * M) as c:
        c.sh("volume", "create", "v", "--size", "64M")
        uri = c.sh("volume", "attach", "v", "--mode", "exclusive" if CONTROL else "shared")
        words = ["qemu-img", "create", "--object", "secret,id=key,data=secret", "-f", "luks", "-o", "key-secret=key,iter-time=10", uri, "32M"]
        # QEMU times its key derivation before it writes, and gives up if the kernel has counted no time for that.
        for _ in range(20):
            made = subprocess.run(words, capture_output=True, text=True, check=False)
            if "accurate CPU usage" not in made.stderr:
                break
        assert not made.returncode or "encryption header" in made.stderr, made.stderr
        return made.stderr


main(play)
