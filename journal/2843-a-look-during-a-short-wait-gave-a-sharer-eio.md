# 2843: A look at a sharer's URI during a short wait gave its guest EIO

**Found by** an independent test of the clients, by a model, on real processes. The fix of [2641](2641-a-killed-sharers-write-outlived-its-wait.md) caused it.

**How it showed.** `qemu-img info` opened a TCP sharer's URI while a write waited for 3 s. The gateway hung up on the guest, whose next writes got EIO (P22).

**Cause.** A visitor that waits for a write ends its wait for room, since it may be the client's successor. That was noted as the client's silence, which since 2641 ends every wait.

**Fix.** The two are noted apart, and a visitor again ends only a wait for room.

**Tests.** `a_visitor_that_waits_for_a_sharers_write_ends_only_a_wait_for_room`, and `lab/reproducers/finds/writes/a_look_at_a_sharers_uri_during_a_short_wait_gives_its_guest_eio.py`.
