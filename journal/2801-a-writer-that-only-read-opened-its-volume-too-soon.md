# 2801: A writer that only read opened its volume too soon, or never

**Found by** an independent test that checked recorded requests against every promise, by a model, on real processes. The fix of [2623](2623-a-writer-that-came-and-went-left-a-volume-unreadable.md) caused most of these.

**How it showed.** A guest was started on a detached volume beside two silent servers, and its reads hung (P19).

| trigger | cause | fix |
|---|---|---|
| A dead server returned with a new disk, or cut off from the manager. | Any answer counted towards the quorum, also that of a member which helps no close. | In a shared log, members must also answer a question about that log. For a fenced one the writer asks the manager, which opens it again if it cannot be closed. |
| A server came and went while no manager ran. | The quorums were old by the time the manager answered. | The manager's answer is part of the round that is repeated if it is slow. |
| A restore, or a reader's visit, and then a new epoch. | A writer only read at its start, and never again. | It does so before each opening of a log without room. |
| The volume already had a reader. | The writer was not ready until its log had room. | It is ready to read once the quorums have been silent for ten seconds. |
| Only the guest's host was cut off. | The writer waited by its own view, and the manager refused to share by its own. | The writer opens an idle volume that the manager has long refused to share ([2805](2805-a-paused-manager-let-a-writer-open.md)). The steward can close that log. |

The first two also applied to a guest whose reader leaves, and the second to one whose reader comes.

| other option | why not |
|---|---|
| Undo 2623 | An attach and a detach, or one export, would again leave a volume unreadable. |
| Go back to reading when an opening stalls | A host cannot tell that from a slow close, and would begin such a close again for ever. |
| Have the manager share any idle volume on request | On slow disks, `attach` would succeed while the first write still needs a manager. |

**Cost.** One more question to each member of a shared log before a change of mode. The last two cases take ten and sixteen seconds to attach.
Two servers that report to the manager but answer no request can again have a writer leave a volume unreadable.

**What remains.** If both servers get new disks, the guest reads on, and its writes wait ([2806](2806-a-guest-that-started-beside-2f-dead-never-writes.md)). A guest that only reads takes no write without a manager.

**Tests.** The tests `a_writer_` in `empty_logs::`, and `a_guest_takes_no_quorum_from_before_it_has_waited_for_the_manager`. The scripts are in `lab/reproducers/finds/suspects`:
`a_guests_reads_stop_when_*`, `a_restore_stops_the_reads_of_a_guest_*`, `a_guest_cannot_start_beside_*` and `a_guest_that_is_cut_off_*`.
