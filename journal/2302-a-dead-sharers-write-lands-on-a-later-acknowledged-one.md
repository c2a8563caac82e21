# 2302: A dead sharer's write lands on a write that began after its death

**Found by** an independent test of suspected losses, by a model, on real processes.

**How it showed.** A host died with its entry at three members, of which one answered the survivor late. The survivor read the old data, overwrote it, and read its own. 35 s later the block had the dead host's data, on about half of the volumes. No server was faulty.
That is linearizable, since the dead write never ended. But a cluster file system that fences by power-off, and then replays a journal, needs more.

**Cause.** Writers and readers heeded only the k-th highest of q answers. An entry can count with k members, of which a quorum may have only one correct one.

**Fix.**

- A member gives its highest timestamp with the writer's signature, and the next writer goes above it. Only one that is more than 2^20 above the k-th highest is ignored, since a lying writer and a fast clock could otherwise stop all writes.
- A reader takes the highest signed entry as its candidate. It passes over one only on q denials. Otherwise it asks again, and after a second has the log closed. One close is enough for a request, since every later log is younger than the request.
- An entry counts only if k members give fragments. One member can make k fragments of a trim, and could otherwise have brought up a signed one at any time.

| other option | why not |
|---|---|
| Close the log when the manager misses a writer | It misses a host that has lost power only after seconds, and the survivor may be quicker. |
| The (f+1)-th highest timestamp | One liar defeats it, and a liar beside a fast clock stops all writes. |
| Cap the highest timestamp, with no signature | A boasting member lifts the dead writer to the cap, where the survivor ties with it. |
| Timestamps from clocks | They do nothing for reads, and a wrong clock would decide what is read. |
| The reader writes the old value above the entry | The entry's writer may be alive, and have it acknowledged. To exclude that takes consensus, which the close already is. |
| The reader waits for the close without limit | Tried. It broke `reads_go_on_in_a_full_log_whose_members_have_given_their_room_to_different_writers`, since reads must go on with no manager. |
| After a while it makes do with four denials | Tried. `strict.py` then found that a liar's block could not be read with no manager and one member down. So the reader passes over the entry once no manager has answered for three seconds. |

**Cost.** The data protocol changes. A write that meets another in flight checks two signatures. A read that meets a write in flight takes up to two more rounds. One that meets a dead or stalled writer's entry at two members waits a second and a close, or four seconds with no manager.
A story that demanded such a read at once now allows two seconds.

**What remains.** With no manager, a member that lies or is down can still make the entry appear after a read has missed it. And an entry that is still in the network when the survivor begins takes effect when it arrives, even on the survivor's write.
Neither has a fix within this protocol:

- With one member down, the reader sees two fragments, and needs three. The entry counts if that member has the third. So the reader can neither return it nor rule it out, and must guess or wait, which was tried above.
  To bury the entry would take a certificate of denials that every member stores and every closer obeys, which is a change of the protocol and of the disks' format.
- A late entry is also what a live writer on a slow link sends, and that writer must be acknowledged (P7). A deadline on the members' clocks would only shorten the time, and would starve the slow writer.

**Tests.** `dead_sharers::` in the simulator, with the mutants `ignores_signed_times`, `never_wary` and `few_deniers`, and `a_dead_sharers_write_lands_on_a_later_acknowledged_one.py`.
A wary reader hid ten older mutants, so their stories now also have a closer, or an entry at one member. `denies_superseded` now only stalls a read, so it has a story of its own, and random seeds no longer have to catch it.
`few_times` and `low_time` need a timestamp far ahead, and `low_candidate` also ignores signed entries. Entries 2464 to 2467 tell what this fix broke, and 2620 and 2621 what it missed.

**Fixed since** by [3020](3020-a-shared-write-announces-itself.md). The tests keep their fault, and assert the promise.
