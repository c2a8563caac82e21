"""After a back-up, the keys of s0 and then of s1 are changed. The manager is lost, and restored while s0 is down.
`resume --force` says that s0 will send its records when it is back. s0 is started, and must get in sync by itself, so
that the guest's writes end beside the loss of another server.

With `control`, the key of s1 is changed before that of s0.
"""

from manager_kit import Site, main, within
from rig import M, Nbd, say


def case(control):
    with Site(capacity=[512 * M] * 6) as c:
        guest = Nbd(c.volume("web", "64M"), timeout=200)
        assert guest.write(0, b"a" * M) == 0
        c.back_up()
        for name in ["s1", "s0"] if control else ["s0", "s1"]:
            c.change_key(name)
        c.kill("s0")
        c.restore()
        say(c.must("manager", "resume", "--force", "--wait", 8))
        c.start("s0")
        c.confirm_names()
        code, _ = c.run("status", "--wait-ok", 30)
        say(
            c.must("server", "list"), "\n", *[it for it in c.log("s0").splitlines() if "without the manager" in it][-1:]
        )
        c.kill("s2")
        write = within(65, lambda: [guest.write(index * M, b"b" * M) for index in range(32)])
        if code or write != [0] * 32:
            return f"s0 runs with its valid key, and is refused for good; beside one dead server, a write {write}"


main(case)
