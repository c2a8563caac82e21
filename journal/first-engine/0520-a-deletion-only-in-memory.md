# 0520. N520: stuck servers discarded a volume whose deletion they had only in memory

**How it showed.** By reading, and then in the manager's own tests. A store that is stuck for lack of space syncs nothing until a volume is discarded. So [0365](0365-a-fence-that-is-not-yet-durable.md) let such a server count towards the
discarding after 5 s, with a deletion that it had only received. After a power cut, a manager on an old copy could then find a live volume whose data was gone.

No command acknowledged anything on that ground. A fence, and [the confirmation of a deletion](0540-acknowledged-before-it-was-safe.md), have only ever counted what a store has synced.

**The fix.** A server saves the signed deletions that its store has yet to sync in its file `revision`. That file has a fixed length and is overwritten in place, so it needs no free space. A report names the deletions
that are synced there, and the manager counts those in place of the 5 s. A start gives them to the member before it handles anything else. A deletion leaves the file when the store has synced it.

**Why it is safe.** The manager's quorums are the same. A correct server that counts now has the deletion after any restart, refuses the volume's grants, and shows the record to a manager that recovers. A start on an outdated
file is like a late message from the manager, and the member keeps the record with the higher revision.

**The tests.** `a_deletion_that_stuck_servers_have_only_in_memory_discards_nothing` failed with the old rule. `a_deletion_that_is_reported_as_saved_outlives_a_store_that_syncs_nothing` has the server's part, and fails if a start ignores the saved deletions.

**A test that changed.** The stuck servers of `a_deleted_volume_is_discarded_once_its_deletion_is_durable_or_the_stores_are_stuck` now report the deletion as saved, and must discard within 1 s where they had 4 s.

**The cost.** The file takes 64 KiB, and is written once more after a deletion. A report has 4 more bytes, and 16 for each such deletion. A stuck server has room for more than 100. If that many volumes are deleted and none
frees any space there, it counts towards no further discarding until the other program gives some back. On a file system that copies on write, a full disk can refuse the overwrite, with the same effect.
