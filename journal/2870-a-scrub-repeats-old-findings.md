# 2870: A scrub repeats old findings

**Found** in the first engine ([1386](first-engine/1386-a-scrub-repeats-old-findings.md)), and never ported ([1685](1685-a-second-reading-of-the-changed-checks.md)). A model has told its story to the second engine's real manager, members and holders, on a paused clock.

**How it showed.** If a server was down during a scrub, the next manager takes all that scrub's findings for new.

**Cause.** Which findings had been shown was not stored. A new manager guessed that all had been, if every server had ended the scrub. So it also dropped findings that nobody had seen.

**Fix.** They are stored, in a row that earlier releases leave alone, and the guess is gone. To clear them as they are shown would lose them if that answer were lost.

**Cost.** The first scrub after the upgrade may repeat the findings of the last before it, unless `status` has been run in between.

**Tests.** `a_scrub_repeats_no_findings_after_a_restart_of_the_manager` and `a_restart_of_the_manager_drops_no_findings_that_nobody_has_seen`.
