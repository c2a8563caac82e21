"""With ONE faulty server, a restore loses an acknowledged write, though no admin has given any server up (P1, P6, P55).

s0 is the only faulty server, and lies by `forget`.

1. After a back-up, the keys of s2, s3 and s4 are changed, in this order.
2. The guest overwrites a block while its link to s1 is down. The other five acknowledge.
3. The gateway, s2 and s3 go down, with their disks untouched, and the manager is lost. The admin restores it, and runs `resume --force`.
4. There are two spare servers. The gateway starts, and the guest reads the block. That may wait for s2 and s3, but must not return the older data.

With `control`, only the keys of s4 and then s2 are changed.
"""

import time

from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Background, Wired, block, main, shown, within

OLD, NEW = block("old"), block("new")


def change_key(c, name):
    token = c.token("new-key", name)
    c.stop(name)
    c.sh("join", token, "--dir", c.d if name[0] == "s" else f"{c.d}/{name}")
    c.start(name)
    c.wait_ok()


def case():
    with Wired(capacity=[128 * M] * 6) as c:
        c.lie("honest")
        uri = c.volume("v", "16M")
        c.wait_ok()
        c.back_up()
        for name in ("s4", "s2") if IS_CONTROL else ("s2", "s3", "s4"):
            change_key(c, name)
        assert within(20, uri, lambda disk: disk.write(0, OLD)) == 0
        c.wait_ok()

        c.lie("forget")
        c.cut(("g0", "s1"))
        assert not Nbd(uri).write(0, NEW) and Nbd(uri).read(0, 4096) == NEW
        for name in "g0", "s2", "s3":
            c.kill(name)
        c.heal()
        c.restore()
        time.sleep(3)
        say("resume --force:", c.sh("manager", "resume", "--force", "--wait", 3))
        for index in 6, 7:
            c._add_server(index, 128 * M)
        c.start("g0")
        read = Background(within, 60, uri, lambda disk: disk.read(0, 4096))
        say("while s2 and s3 are down, the guest reads:", shown(read.result(25)))
        c.lie("honest")
        c.start("s2")
        c.start("s3")
        first = read.result(35)
        say(c.sh("server", "list"))
        assert isinstance(first, bytes), first
        if first != NEW:
            return f"'new' was acknowledged and read; a later read gave {shown(first)}"


main(case)
