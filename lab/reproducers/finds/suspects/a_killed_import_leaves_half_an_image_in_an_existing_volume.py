"""Nobody can start a guest on half an image (GUESTS, "Import and export"; P107; entry 2821).

1. `import --overwrite` has written half its image into an existing volume, and is killed.
2. Its node is removed, as the manager does within 30 s. A guest that then gets the volume must find all the old data,
   or the whole image.

With `control` the import ends.
"""

import subprocess

from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Site, block, main, shown

OLD, NEW = block("old", M), block("new", M)


def case():
    with Site(capacity=[128 * M] * 6) as c:
        guest = Nbd(c.volume("web", "16M"))
        assert not guest.write(0, OLD) and not guest.write(15 * M, OLD)
        c.sh("volume", "detach", "web")

        command = ["stonework", "volume", "import", "web", "-", "--overwrite"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, env=c.env()) as importer:
            importer.stdin.write(NEW * (16 if IS_CONTROL else 8))
            importer.stdin.flush()
            if not IS_CONTROL:
                importer.kill()
        for attachment in c.ask("volume", "show", "web")["attachments"]:
            c.run("node", "remove", attachment["node"], "--force")

        code, text = c.run("volume", "attach", "web", "--wait", 30)
        say("attach:", code, text)
        found = [] if code else [Nbd(text.split()[0]).read(offset, M) for offset in (0, 15 * M)]
        if found not in ([], [OLD, OLD], [NEW, NEW]):
            return f"a guest gets half an image, which begins with {shown(found[0])} and ends with {shown(found[1])}"


main(case)
