"""A restore loses only attachments that are newer than the back-up (MANAGER), and a URI outlasts restarts (P44).

1. A guest runs on g0. The manager's back-up has the attachment.
2. 66 `export --live` follow. About every 65th of a volume's life turns its epoch of grants.
3. A power cut stops g0, and costs the manager its disk. The admin restores it.
   g0 boots after the servers, and before `resume`.
4. The guest's URI must open, with the guest's data.

With `--control` there is one export.
"""

from operator_kit import IS_CONTROL, Site, main, pattern, read
from rig import M, Nbd, say


def play():
    with Site() as c:
        uri, data = c.volume("web", "8M"), pattern(0, M)
        assert not Nbd(uri).write(0, data)
        c.back_up()
        for _ in range(1 if IS_CONTROL else 66):
            c.sh("volume", "export", "web", f"{c.d}/web.raw", "--live", "--overwrite")
        assert not Nbd(uri).write(0, data)

        c.kill("g0")
        c.restore()
        c.wait(lambda: not c.run("snap", "ls", "web")[0])
        c.start("g0")
        c.wait(lambda: '"up": true' in c.run("node", "list", "--json")[1].replace('":true', '": true'))
        c.sh("manager", "resume")
        c.confirm_names()
        got = read(uri, 0, M, 15)
        if got != data:
            say(c.sh("volume", "list"))
            return f"the back-up has the attachment, yet after the restore its URI gives {got[:30]}"


main(play)
