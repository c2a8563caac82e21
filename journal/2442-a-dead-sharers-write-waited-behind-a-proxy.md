# 2442: A dead sharer's write waited behind a proxy

**Found by** an independent test of [the wait for room](2440-a-sharer-waits-for-room.md), by a model.

**How it showed.** A sharer's host was powered off while its write waited for room. 40 s later a survivor wrote there, room was made, and the dead guest's write undid that.

**Cause.** The proxy's host answered the keep-alives. The endless wait had assumed that a death always shows.

**Fix.** Behind a proxy, only a new connection shows that a client lives. So the gateway gives the write up after 20 s, and hangs up. If it has changed nothing, its copy waits in its turn.
To answer EIO would have kept the connection, but `werror=stop` would then repeat the guest's earlier pieces.

**Cost.** This is the default over TCP. Such a sharer loses its connection every 20 s while it waits. A write that had begun then gets EIO, and so may new ones at [its last places](2043-errors-after-a-clean-restart.md).
A client that does not reconnect loses its disk. A dead guest's write can still land within those 20 s, as it could before.

**Tests.** `lab/reproducers/finds/writes/a_powered_off_sharers_write_waits_for_ever_behind_a_proxy.py`, and `a_sharer_whose_death_would_not_show_must_send_its_waiting_write_again`.
