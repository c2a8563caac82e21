# 2127: A look at a URI gives its guest EIO

**Found by** an independent test of repeated writes, by a model.

**How it showed.** After `qemu-img info` on a TCP sharer's URI, 7 of its idle guest's 8 new writes got EIO.

**Cause.** Where a proxy may stand before the gateway, a newer connection ends the older one, and nothing shows that the guest has its last replies. Since [journal 2040](2040-a-second-copy-with-other-data.md), a write to such a place is refused whatever its data.

**Fix.** A newer connection that has sent no write, and leaves with `NBD_CMD_DISC`, does not end a sharer's older one. The older one's writes wait up to 5 s for that. A late write can then replace nothing of the newer connection's,
and starts only once that can read no more.

**Cost.** A look pauses the guest's writes while it lasts. One that takes longer, or just hangs up, still costs the connection and its errors ([2043](2043-errors-after-a-clean-restart.md)).

| other option | why not |
|---|---|
| Believe TCP's acknowledgments | A proxy gives them for a client that has gone. |
| Refuse only equal data | That brings back the lost write of journal 2040, which is worse. |
| End the older connection only at the newer one's first write | A guest that reconnects and only reads could then be overtaken by its own late write. |

**Test.** `lab/reproducers/finds/writes/a_look_at_a_sharers_uri_gives_its_guest_eio.py`.
