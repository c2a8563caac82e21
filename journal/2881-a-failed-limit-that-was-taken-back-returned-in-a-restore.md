# 2881: A failed limit that was taken back returned in a restore

**Found by** an independent test of the fixes to the manager, by a model, on real processes.

**How it showed.** `volume limit --iops 10` reached one server and failed, and `--iops off` then succeeded. After a restart of the manager and a later restore, the guest was held to 10 requests a second (P85).

**Cause.** Only the notice of [2671](2671-a-failed-renaming-takes-effect-after-a-rollback-and-a-restore.md) was noted in the database, and not the change's own proposal. With the wish gone, nothing used its revision up. And settings counted as confirmed as soon as the wish equalled the record.

**Fix.** The change's proposal is noted too, and no settings are confirmed while a noted proposal is on its way.

The test of 2671 had waited for its command's answer before it cut the servers off, so its case with a stored notice let the change succeed. It now asserts which record is signed.

**Cost.** One more write of the database for each such proposal. A change of settings also waits for a commit that is being recorded.

**Test.** `failed_changes::`, and `lab/reproducers/finds/suspects/a_failed_limit_that_was_taken_back_returns_in_a_later_restore.py`.
