"""On an exclusive volume, one write takes effect twice, and undoes the guest's own acknowledged write (P1, P2). No server is faulty.

1. The guest sends one write, A, which overwrites a block and goes on into holes. Its host is cut off, and the steward deposes it.
2. Another tenant fills the disks. The cut heals. The holder stores the overwrite, refuses the rest, and the gateway waits for room.
3. The guest reads A in the block. It overwrites the block with B, which is acknowledged, and reads B.
4. The other volume is deleted, and the first write ends. The block must still read B, since A had taken effect before.

With `control`, the other tenant leaves room.
"""

from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Background, Wired, block, main, servers, shown


def case():
    with Wired(gateways=2, capacity=[48 * M] * 6, manager_toml="holder_grace_seconds = 5") as c:
        uri = c.volume("v", "64M")
        writer, guest = Nbd(uri, timeout=120), Nbd(uri)
        assert not guest.write(0, block("old"))
        filler = Nbd(c.volume("filler", "256M", g=1), timeout=100)
        c.wait_ok()

        generation = c.ask("volume", "show", "v")["generation"]
        c.cut(*[("g0", it) for it in ("manager", *servers(6))])
        first = Background(writer.write, 0, block("A", 2 * M))
        c.wait(lambda: c.ask("volume", "show", "v")["generation"] > generation)
        at = 0
        while at < (16 if IS_CONTROL else 256) * M and not filler.write(at, block("filler", M)):
            at += M
        say(f"the other tenant has written {at // M} MiB")
        c.heal()

        c.wait(lambda: guest.read(0, 4096) == block("A"), 30)
        assert not guest.write(0, block("B")) and guest.read(0, 4096) == block("B")
        say("the guest has read A, and has written and read B; its first write has", first.result(0))
        c.sh("volume", "delete", "filler", "--force")
        errno, last = first.result(60), guest.read(0, 4096)
        say(f"the first write has ended with {errno}, and the block reads {shown(last)}")
        if last != block("B"):
            return f"one write of A and one of B, and the block has read A, B, {shown(last)}"


main(case)
