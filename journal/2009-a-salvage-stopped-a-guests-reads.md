# A salvage beside two dead servers stopped a guest's reads

**Found by** an independent test of the salvage and of returning disks, by a model, on real processes.

**How it showed.** Two of six servers were dead, and the guest still read. `volume salvage --force` succeeded, and all reads then hung.

**Cause.** The command fenced the holder, though no close could store its commit.

**Fix and cost.** The refusal of [2007](2007-a-salvage-kept-a-stale-verdict.md).

**Test.** `a_salvage_is_refused_while_no_commit_could_end_it`.
