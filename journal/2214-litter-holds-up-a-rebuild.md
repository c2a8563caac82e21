# 2214: Litter holds up a rebuild

**Found by** two seeds of the simulator ([1687](1687-two-stalls-among-fresh-seeds.md)).

**How it shows.** A rebuild or a replacement waits for `holder_grace_seconds`, 180 by default. That takes a lying holder that fills the member's quota with litter.

**Cause.** No rebuild may pass the quota, and only a close frees litter. The holder gets its whole grace before it is deposed.

**Open.** Two fixes were weighed by reading, and neither was built, since each only stops the test's own liar.

- A member could keep room for the committed parts that it lacks. But a liar can fill the quota before the commit that names those parts.
- The first deposition could come at once. But the member may be the liar, so the next must wait, and a lying holder can litter again at once.

The two together may do. The first must not count a part twice while it is being rebuilt, or a correct holder is convicted.

**Test.** `a_holders_litter_does_not_hold_up_a_rebuild`, expected to fail. It passes without the litter.
