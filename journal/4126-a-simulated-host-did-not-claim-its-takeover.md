# 4126: A simulated host did not claim its takeover

**Found by** a hunt through 37,000 fresh seeds, by a model. Seed 1001799608186 ended with "a call of node 10 does not end".

**How it showed.** A standby was promoted, and had not yet opened the volume when the manager went back to a copy from before the promotion. No record named the new holder, so the manager could not relearn the takeover.
It listed a standby, and granted none of the openings that the host asked for twice a second.

**The cause was the simulator's.** A real host claims an attachment that is missing from its list, and also one that has turned back into a standby (`ManagerClient::watch`). The simulated host did only the first.
On real processes of 0.3.0, a standby took over, was deposed for a snapshot, and its manager was restored from before the takeover. It was listed as a standby, made its claim, and wrote.

**The fix.** The simulated host claims in both cases. The seed then passes, with the same steps as before. The product is unchanged.

**A wrong guess.** A change of the client, to ask for the takeover again, was written before that run on real processes, and dropped after it.

**What may remain.** A host claims only a takeover that a list has shown it. If the manager is lost in the moment after a standby's own takeover, before the host's watch returns and before its opening, and is then restored from a back-up, the host would wait as in this seed.
That was read and not shown. `volume attach --force` would end it.

**The test.** The story `a_takeover_that_a_restored_manager_has_forgotten_is_claimed`, which failed before the fix.
