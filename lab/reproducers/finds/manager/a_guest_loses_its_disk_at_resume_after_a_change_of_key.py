"""After a back-up, a gateway's key is changed, and a second volume is attached to it. The manager is lost, and restored.
The gateway reaches the new manager a moment before the servers do: they reach it through a relay, which is 3 s late.
The guests of both volumes must carry on through `resume`.

With `plain` the relay is not late, and the order is left to chance. With `control` it is late, and the key is not changed.
"""

import sys
import time

from manager_kit import Relay, Site, main, within
from rig import M, Nbd, say


def case(control):
    with Site(capacity=[512 * M] * 6) as c:
        relay = Relay(c.port + 50, c.port)
        for name in (f"s{index}" for index in range(6)):
            c.stop(name)
            c.edit(name, lambda text: text.replace(f':{c.port}"', f':{c.port + 50}"'))
            c.start(name)
        c.wait(lambda: len(c.servers_up()) == 6)
        uris = [c.volume("old", "16M")]
        c.must("volume", "create", "new", "--size", "16M")
        c.back_up()
        if not control:
            c.change_key("g0")
        uris.append(c.attach("new"))
        c.wait(lambda: c.ask("volume", "show", "old")["attachments"][0]["serving"])
        guests = [Nbd(uri) for uri in uris]
        assert not any(guest.write(0, b"a" * 4096) for guest in guests)

        relay.is_open = "plain" in sys.argv
        c.restore()
        time.sleep(3)
        relay.is_open = True
        say(c.must("manager", "resume"))
        c.confirm_names()
        time.sleep(2)
        say(c.must("volume", "list"))
        outcomes = [within(60, lambda guest=guest: guest.write(0, b"b" * 4096)) for guest in guests]
        again = [within(10, lambda uri=uri: Nbd(uri).read(0, 4096)[:1]) for uri in uris]
        if outcomes != [0, 0]:
            return (
                f"a running guest has lost its volume: the writes end with {outcomes}, and new connections with {again}"
            )


main(case)
