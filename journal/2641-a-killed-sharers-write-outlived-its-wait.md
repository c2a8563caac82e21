# 2641: A killed sharer's write outlived its wait

**Found by** an independent test that checked recorded requests against every promise, by a model.

**How it showed.** A guest was killed while its write waited for an absent manager, or behind a cut. 25 s later a survivor wrote there. When the wait ended, the dead guest's write undid that (P1, P78).

**Cause.** Only a write that had been refused for lack of room could be withdrawn. Any other went on, and took a new timestamp above the survivor's.

**Fix.** A sharer's write is *abandoned* as soon as its client hangs up with no `NBD_CMD_DISC`, or its host has been silent for 16 s. That is for good, and ends every wait before the next timestamp.
An entry that is under way is sent only until it is two seconds old, since a survivor that has seen nothing of it may take the same timestamp. Then its log is closed, which decides it.
Where a death would not show, the 20 s of [2442](2442-a-dead-sharers-write-waited-behind-a-proxy.md) now run in every wait.
A worker looks at its sharers' hang-ups, and through their unread input, before it takes the servers' answers.

A second independent test, by a model, broke the first form of this fix twice. A gateway that went on after a pause took a first round's old answers before it saw the hang-up.
And the entry of a live client that had waited for 20 s was dropped, which left it waiting for an absent manager.

| option | verdict |
|---|---|
| Withdraw first attempts as later ones are | That takes effect only at a review, so a wait that ends between two would let the write through. A stopping gateway would also cut writes short that are about to end. |
| End the write without a close | Its half-stored entry could land on a write of the next connection. |
| Keep the 20 s for full disks only | A host that dies behind a proxy would lose the survivor's write in the same way. |

**Cost.** Over TCP, unless `behind_proxy = false`, a sharer whose write makes no progress for 20 s loses its connection, with the errors that this brings ([2647](2647-a-stall-of-20-s-gives-a-tcp-sharer-eio.md)).
If a lost client's entry cannot be stored in two seconds, the next connection to that attachment waits for a close, and so for a manager.

**What remains** is of the kind of [2302](2302-a-dead-sharers-write-lands-on-a-later-acknowledged-one.md): an entry that is under way when its client dies unseen, or whose gateway is paused just before it sends. Entries 2841 to 2848 and [2874](2874-an-entry-that-is-sent-on-undoes-a-survivors-write.md) tell what this fix missed and broke.

**Tests.** `an_abandoned_write_does_not_land_on_a_survivors_when_its_wait_ends`, `a_sharer_is_lost_at_its_hang_up_unless_it_has_said_that_it_is_leaving`, and in `lab/reproducers/finds`,
`a_killed_sharers_write_waits_for_the_manager_and_undoes_a_survivors.py`, `a_killed_sharers_write_lands_when_its_gateways_cut_heals.py`,
`a_killed_sharers_write_lands_when_its_paused_gateway_goes_on.py` and `a_live_tcp_sharer_hangs_without_the_manager_after_a_pause.py`.
