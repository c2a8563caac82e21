# 2127: A look at a URI gives its guest EIO

**Found by** an independent test of repeated writes, by a model.

**How it showed.** After `qemu-img info` on a TCP sharer's URI, 7 of its idle guest's 8 new writes got EIO.

**Cause.** Where a proxy may stand before the gateway, a newer connection ends the older one, and nothing shows that the guest has its last replies. Since [journal 2040](2040-a-second-copy-with-other-data.md), a write to such a place is refused whatever its data.

**Not fixed.** These options were weighed, and none was built.

| option | why not |
|---|---|
| Believe TCP's acknowledgments | A proxy gives them for a client that has gone. |
| Refuse only equal data | That brings back the lost write of journal 2040, which is worse. |
| End the older connection only at the newer one's first write | A guest that reconnects and only reads could then be overtaken by its own late write. |

**Test.** `lab/reproducers/finds/writes/a_look_at_a_sharers_uri_gives_its_guest_eio.py`.
