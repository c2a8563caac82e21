# 2851: A suspended entry in a cut link undid a survivor's write

**Found by** an independent test of the fix of [2844](2844-a-powered-off-sharers-write-landed-after-a-short-wait.md), by a model, on real processes.

**How it showed.** A gateway was cut off from the servers between a write's rounds, and its guest's host was powered off. A survivor wrote 4 s later. When the cut healed, 5 of 12 acknowledged writes were undone (P1, P78).

**Cause.** A suspended entry was sent no more, but the gateway's kernel still had it, and no close was asked for until 16 s had passed.

**Fix.** A suspended entry asks for a close, as an abandoned one does.

**Cost.** A cut of a live client for 2 s, while its entry is stalled, costs a close.

**Still open** if the cut includes the manager, and heals before the links time out. The entry is then a late packet, as in [2302](2302-a-dead-sharers-write-lands-on-a-later-acknowledged-one.md). To reset those links would drop what the gateway's kernel holds, but also stall its other volumes. That was not tried.

**Tests.** `a_suspended_entry_that_is_still_on_its_way_does_not_land_on_a_survivors_write`, and `lab/reproducers/finds/writes/a_suspended_entry_in_a_cut_link_undoes_a_survivors_write.py`, which still fails with `unix`.
`nor_does_one_whose_gateway_is_cut_off_from_the_manager` is expected to fail.

**Fixed since** by [3020](3020-a-shared-write-announces-itself.md). The tests keep their fault, and assert the promise.
