# 2671: A failed renaming takes effect after a rollback and a restore

**Found by** an independent test of the fixes to the manager, by a model, on real processes.

**How it showed.** `volume rename web db` reaches one server and fails. The manager is rolled back, and a new `db` is made. The restore of an older back-up renames `web`, so both end as `recovered-volume-ID`. No data is lost.

**Cause.** That of [2662](2662-a-failed-deletion-of-a-snapshot-takes-effect-after-a-rollback-and-a-restore.md). Only deletions and rollbacks followed a fence or a notice. A resize, a change of limits and [a detach](2673-a-failed-detach-stops-a-guest-in-a-later-restore.md) took effect in the same way.
So did a deletion that an earlier release had left on a server, which had followed nothing.

**Fix.** Every admin's change to a record follows a notice. If only the notice stays on a server, it changes nothing. If it was signed, a state that lacks the wish finds it and recovers, which uses the next revision up.
The first check of a log after an earlier release uses a revision up too. A notice is noted in the database, so a restart knows it for its own even if the wish has been taken back.

| option | verdict |
|---|---|
| Use a revision up at every start | Each failover would make a record of every volume. |
| Use it up only if some member has not answered the check | A liar could hide the proposal, and show it later. |
| Count the members that lack the proposal | Of q answers, only one need have a proposal that was signed. |
| A notice | Chosen. No format or protocol changes. |

**Cost.** One more round of the log, and one more write of the database, for each such change. That includes every fence of a detach or a takeover. An upgrade makes one record of each volume.

Two tests of `restores.rs` now expect a revision that is one higher. In one of `doubts.rs` the old copy now notices that it is old, and the test resumes it.

**Tests.** `failed_changes.rs`, and `lab/reproducers/finds/suspects/a_failed_renaming_takes_effect_after_a_rollback_and_a_restore.py`, which had shown it in 18 of 20 runs.
