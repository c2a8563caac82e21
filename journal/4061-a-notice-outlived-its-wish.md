# 4061: A notice outlived its wish

**Found by** an independent test of the core, by a model, from the suspicion in 2390.

**How it showed.** A volume's opening waited for room. A limit was set and lifted again. A later renaming failed, and took effect after a rollback of the manager and a restore, as in 2671.

**Cause.** The manager remembers a notice for as long as the volume has a petition waiting. The renaming took the limit's notice for its own, though the snapshot of the manager was made after that.

**Fix.** The notice is forgotten once no wish is left.

**Cost.** None.

**Tests.** `the_notice_of_a_change_that_was_taken_back_serves_no_later_one`.
