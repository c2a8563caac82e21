# 0982. N982: beside churning hoarders, a host's dead writes hold its guarantee (open)

**How it shows.** In the simulator. A sharer dies with a write pending, and starts again. Five hosts keep every server's budget used up, and commit each version within 15 s, so that [none is named](0137-hoarders-and-the-servers-budget.md).
The sharer's next write has not ended after 200 s.

**Cause.** The dead write holds the key's guarantee at every member. The new write has no tag, so it gets no overdraft. One write's garbage is far from its volume's cap, so nobody collects it.

**Test.** `a_host_that_has_died_amid_a_write_writes_again_beside_churning_hoarders` is expected to fail.

**What to do.** Detach the hosts that use up the budget, or have the steward close the victim's volume.

**Cures that were weighed, and not built.** If abandoned versions did not count against the guarantee, every key could take another one every 15 s, and the server's budget would bound nothing. To collect a volume whenever its key is crowded out and holds
abandoned versions would fence the victims whose waiting writes count as abandoned, which was S7.
