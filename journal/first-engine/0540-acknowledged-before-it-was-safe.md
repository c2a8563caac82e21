# 0540. N540: a deletion, a revocation and a change of key were acknowledged before they were safe

This includes the rest of [L13](0113-every-start-is-a-term.md).

**How it showed.** On real processes:

- `volume delete` succeeded while the servers were down. The manager was then started on an old copy, and the volume was back. The same brought back an admin after `revoke`.
- After `volume delete --force`, and after `join` with a new key, the old host still read and wrote, for as long as the servers had not heard the manager.

In the manager's own tests, `fence_holds` was true of a fence that no server had. Once the servers had synced a higher revision in another history, and once the volume's record was held back until it could be merged with a lost one.

**Cause.** These commands returned as soon as the manager's database had the change.

**Fix.** They ask until the change is *confirmed*, as `volume detach` does. If that takes longer than `--wait`, they fail, and say that it is made but not safe yet.

- A change is confirmed in a group when 3f+1 members that are not joiners say that they have it on their disks. Of those, 2f+1 are correct, so at most m-1 members lack it: three at 4+2, and seven at 8+4. That is too few for a Commit, for a read, and for a later manager to sign.
- A deletion needs that in the volume's groups. A revocation needs it in every group, since the manager may have forgotten a grant, and an old copy may know only some of the groups.
  A cluster that has never had a volume waits for most of its servers ([0604](0604-revocations-without-volumes.md)).
- A report counts only if it covers the present term, and nothing about a volume is confirmed while the manager may not sign, or holds its record back.

To obey a lost deletion when it turns up was not taken, since that destroys writes that were acknowledged meanwhile.

**The other changes that an old copy can lose** take no right away, and were left as they are. A new or grown volume can be lost only while fewer than m+f servers have its record, and so before any write that needs the record is acknowledged.
What servers never hear of is [listed](../docs/MANAGER.md#restoring). `node remove` [revokes a host's key](0606-a-removed-host-went-on-writing.md). The library's calls do not wait, and have `check_deletion` and `check_revocation`.

**Tests.** `control_plane.py deletion-undone` and `revocation-undone`, and `write_after_detach.py delete` and `new-key`, each also with `read`. All six fail at `0551526`. In the manager:
`a_revocation_is_confirmed_only_when_no_old_copy_can_miss_it`, `a_deletion_that_is_lost_before_it_is_confirmed_is_never_confirmed`, `a_fence_that_no_server_has_does_not_hold_while_the_manager_recovers` and
`a_fence_does_not_hold_while_the_volumes_record_is_held_back`.

**Tests that changed.**
- `a_deletion_that_only_an_absent_server_has_heard_of_is_not_undone` was expected to fail, and took the manager's first response for the acknowledgement. It now takes the confirmation, and demands that none is given if 3f or fewer servers have heard.
  It plays every number of such servers at 4+2 and 8+4, with f of them lying and a forced `resume`. Its last assertion is the same.
- The test of a repeated deletion on etcd expects the volume's id in the response, and now also that the repetition gets the same one.

**Cost.** The three commands take one more round of reports, and a sync at the servers. They fail after a minute if a group has fewer than 3f+1 settled members that can sync; for a key, that is any group of the cluster.
The control protocol has two more requests and one more refusal, and a report has 8 more bytes.
