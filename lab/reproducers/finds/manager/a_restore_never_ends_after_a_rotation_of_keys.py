"""After a back-up, the keys of all servers are changed one by one, and then the gateway's, as INSTALL.md says.
The manager is lost, and restored as MANAGER.md says. Every server is up. `resume` must succeed, and the running guest
must carry on.

With `control`, the same keys are changed, but the gateway's first.
"""

import threading

from manager_kit import Site, main, within
from rig import M, Nbd, say


def case(control):
    with Site(capacity=[512 * M] * 6) as c:
        uri = c.volume("web", "64M")
        assert Nbd(uri).write(0, b"a" * M) == 0
        c.back_up()
        servers = [f"s{index}" for index in range(6)]
        for name in ["g0", *servers] if control else [*servers, "g0"]:
            c.change_key(name)
        c.wait(lambda: within(5, lambda: Nbd(uri).read(0, 4096)) == b"a" * 4096)
        guest = Nbd(uri, timeout=200)
        say("all keys are changed")

        c.restore()
        done = [0]

        def overwrite():
            while done[0] < 1024:
                assert guest.write((1 + done[0] % 32) * M, b"b" * M) == 0
                done[0] += 1

        writer = threading.Thread(target=overwrite, daemon=True)
        writer.start()
        code, text = c.run("manager", "resume", "--wait", 65)
        say("resume:", code, text)
        if code == 0:
            writer.join(60)
            return writer.is_alive() and "the guest's writes hang"
        say("with force:", *c.run("manager", "resume", "--wait", 5, "--force", "--manager-key", f"{c.d}/manager.key"))
        writer.join(20)
        say(c.run("server", "list")[1], "\n", c.log("s0").splitlines()[-1])
        return f"the restore does not end though all servers run; the guest has written {done[0]} of 1024 MiB"


main(case)
