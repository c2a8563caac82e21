# 2870: A scrub repeats old findings

**Found** in the first engine ([1386](first-engine/1386-a-scrub-repeats-old-findings.md)), and never ported ([1685](1685-a-second-reading-of-the-changed-checks.md)). A model has told its story to the second engine's real manager, members and holders, on a paused clock.

**How it shows.** If a server was down during a scrub, the next manager takes all that scrub's findings for new.

**Cause.** Which findings have been shown is not stored.

**Open.** To clear them when they are shown needs no new format, but would lose them if that answer were lost, which is worse than to repeat them.

**Test.** `a_scrub_repeats_no_findings_after_a_restart_of_the_manager`, which is expected to fail.
