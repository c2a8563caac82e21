"""`ok` means that the next fault is survived, so `status` notes that a standby or a member of etcd is lost.

With `control` both go on, and there must be no such note.
"""
from site_rig import CONTROL, Site, main, soon


def story():
    with Site(servers=6, etcd=3, managers=2) as c:
        before = c.ask("status")["notes"]
        if not CONTROL:
            c.kill("m1")
            c.kill("e2")
        has_note = soon(lambda: any("standby" in it or "etcd" in it for it in c.ask("status")["notes"] if it not in before), 30)
        return None if has_note != CONTROL else "`status` says nothing of a dead standby and a dead member of etcd"


main(story)
