"""A restored manager finds every clone (P75), and `resume` succeeds once all servers are up.

The manager loses touch with 14 of 18 servers. It still confirms clones, since it reaches four members of the image's group.
Then it is lost, the servers return with their disks intact, and the back-up is restored.

With `control`, the servers are cut off only after the clones were made.
"""

from rig import M, Nbd
from snapshots_kit import Site, main


def case(control: bool) -> str | None:
    data, clones = b"a" * M, [f"web{number}" for number in range(11)]
    with Site(servers=18, capacity=[64 * M] * 18) as site:
        assert Nbd(site.volume("image", "4M", "--code", "4+2")).write(0, data) == 0
        site.sh("snap", "create", "image@v1")
        site.sh("status", "--wait-ok", 30)
        site.back_up()

        emptiest_first = sorted(site.ask("server", "list"), key=lambda server: server["used_bytes"])
        away = [server["name"] for server in emptiest_first[:-4]]
        if not control:
            site.pause(*away)
        confirmed = []
        for name in clones:
            if site.run("volume", "clone", "image@v1", name, timeout=10)[0]:
                break
            confirmed.append(name)
        if control:
            site.sh("status", "--wait-ok", 30)

        site.pause("manager")
        for name in away:
            site.kill(name)
            site.start(name)
        was_forced = site.restore()
        lost = sorted(set(confirmed) - {volume["name"] for volume in site.ask("volume", "list")})
        return f"these clones are lost: {lost}; resume took --force: {was_forced}" if lost or was_forced else None


main(case)
