# 2214: Litter holds up a rebuild

**Found by** two seeds of the simulator ([1687](1687-two-stalls-among-fresh-seeds.md)).

**How it shows.** A rebuild or a replacement waits for `holder_grace_seconds`, 180 by default. That takes a lying holder that fills the member's quota with litter.

**Cause.** No rebuild may pass the quota, and only a close frees litter. The holder gets its whole grace before it is deposed.

**Open.** An untried fix is to let a member keep room for the committed parts that it lacks.

**Test.** `a_holders_litter_does_not_hold_up_a_rebuild`, expected to fail. It passes without the litter.
