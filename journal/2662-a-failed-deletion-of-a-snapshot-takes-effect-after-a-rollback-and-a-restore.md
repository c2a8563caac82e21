# 2662: A failed deletion of a snapshot takes effect after a rollback and a restore

**Found by** reading, as a lead of [2403](2403-a-restore-destroyed-a-snapshot-whose-deletion-had-failed.md). A deterministic test then showed it. An independent test of the clients, by a model, showed it on real processes with a fresh back-up, while another volume lacked two servers.

**How it showed.** `snap rm` reached one server. The manager was rolled back, missed that server, and listed the snapshot. The restore of an older back-up then found the proposal, and deleted the snapshot.

**Cause.** A snapshot of the manager's disk saw no reason to recover, so nothing used the revision up. A volume's deletion [follows a fence](2301-a-restore-destroys-a-volume-whose-deletion-had-failed.md) for that reason, and a snapshot's followed nothing.

**Fix.** It follows a *notice*, a record that changes nothing. A state that lacks the wish cannot explain that record or its proposal, and begins a recovery.

**Cost.** One more record for each deletion of snapshots.

**Tests.** `a_failed_deletion_of_a_snapshot_does_not_take_effect_after_a_rollback_and_a_restore`, and `a_restore_destroys_a_snapshot_while_another_volume_lacks_two_servers.py`.
