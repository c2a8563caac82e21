# 4085: `delete --former` broke the present volume's chain

**Who found it.** An independent test of back-ups, by a model.

**How it showed.** A volume was copied with all its snapshots, and the copy took its name. Its back-ups were increments on its source's, which `--former` then deleted.

**The cause.** A base was chosen by its snapshot's identity, which a copy inherits.

**The fix.** A chain is a base only if all of it is of this volume. For the mixed chains of 0.3.0, no deletion or pruning takes what a remaining back-up builds on.

**The cost.** A copy's first back-up is full.

**The test.** `a_former_volumes_back_ups_stay_while_its_copy_builds_on_them`.
