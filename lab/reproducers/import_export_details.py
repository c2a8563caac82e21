#!/usr/bin/env python3
"""An image is cut short during its import, a standby and a reader ask for half an image, and an export goes to
the standard output by another name. The volume's limit keeps each import going."""

from rig import *

with Cluster() as c:

    def start_import(name, bandwidth="20M"):
        c.sh("volume", "create", name, "--size", "256M", "--bandwidth", bandwidth)
        open(f"{c.d}/image", "wb").write(b"i" * 256 * M)
        p = subprocess.Popen(
            ["stonework", "volume", "import", name, f"{c.d}/image"],
            env=c.env(),
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )
        c.wait(lambda: "import-" in c.sh("volume", "show", name))
        return p

    found = []
    p = start_import("a")
    os.truncate(f"{c.d}/image", 0)
    out = p.communicate()[0].strip()
    if p.returncode == 0:
        found.append(f"the image was truncated during the import, which exits with 0 and says: {out}")
    p = start_import("b", bandwidth="1M")
    uri = c.sh("volume", "attach", "b", "--node", "g0", "--standby", check=False)
    if uri.startswith("nbd") and Nbd(uri).write(0, b"x" * 4096) == 0:
        found.append("without --force, a standby was attached to half an image, and wrote to it")
    if c.sh("volume", "attach", "b", "--node", "g0", "--mode", "read-only", check=False).startswith("nbd"):
        found.append("without --force, a reader was attached to half an image")
    p.kill()
    p.wait()
    c.sh("volume", "create", "c", "--size", "4M")
    out = subprocess.run(["stonework", "volume", "export", "c", "/dev/fd/1"], env=c.env(), capture_output=True).stdout
    if len(out) != 4 * M:
        found.append(f"an export to /dev/fd/1 ends with {out[4 * M:]}")
    verdict(found, "".join(f"\n- {line}" for line in found))
