# 0365. N365: a server reported a fence that was not yet durable

**How it showed.** In a unit test only. A server reported a volume's record in the turn in which it had got it. So `volume detach` could succeed on a fence that a power cut would undo. If servers lost it in that way, and then did not hear the manager,
the old writer could be served again. This was left of L23.

**What failed.** At first the revision in a server's cursor waited until the records were durable. `full_disks.py shared 16+4 1024` failed in all of five runs with that, against one of six without. The reason was not found.
By reading, it would also have kept a store that is stuck for lack of space from ever discarding a deleted volume ([H2](0142-a-store-that-has-run-out-of-space.md)).

**Fix.** A report has a second revision, `durable_through`, and never waits for the disk. A fence and the bound on openings go by that one. So does the discarding of a deleted volume, except that a server also counts with
[a deletion that it has saved beside its store](0520-a-deletion-only-in-memory.md). While the two revisions differ, the manager responds after 10 ms, and then ever later, up to 250 ms.

**Tests.** `a_fence_is_reported_only_when_a_power_cut_would_not_undo_it` was expected to fail, and now looks at the new revision. `a_slow_disk_confirms_records_though_more_keep_coming`, `a_fence_holds_only_when_it_is_durable` and
`a_deleted_volume_is_discarded_once_its_deletion_is_durable_or_the_stores_are_stuck` are new. The simulator's servers report each record as durable at once, as they did before.

Once, by hand, another program took all the space of six servers, and 400 changes of a volume followed. Without the fix the manager said that the last of them held, and with it that it did not. Either way, deleting
another volume freed its space within 2 s, and overwrites went on.

`full_disks.py shared 16+4 1024` failed in 5 of 15 runs with this fix alone, and one more had not ended after 200 s. It passed 12 of 12 together with that of [N430](0430-no-room-to-collect-the-last-writes.md).

**Cost.** A report has 8 more bytes. A server reports at least once more for each page of records that it must sync, and four times a second while it is stuck. A command that waits for a fence also waits for a sync, and fails after `--wait`
if fewer than 3f+1 members of a group can make one.
