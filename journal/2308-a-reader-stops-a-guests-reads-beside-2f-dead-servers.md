# 2308: A reader stops a guest's reads beside 2f dead servers

**Found by** an independent review of the checks that had been loosened, by a model. Three checks no longer had a reader attached when 2f servers died.

**How it shows.** An exclusive guest writes, `status --wait-ok` succeeds, and two of six servers are killed. If a reader was attached before, the guest reads nothing (P19, P28).

**Cause.** A reader puts the volume into shared mode, in which a read needs a quorum of the log.

**Fix.** There were three ways to stop the guest.

- *The servers die while it shares.* An exclusive writer is the only author of every log that was made after its claim, whose record stops all earlier processes. So it remembers its entries.
  When no quorum answers for half a second, it takes k fragments of each, and 2f+1 members' word that the log is open. Reads try a quorum first, so nothing changes while one is up.
- *A reader comes or goes afterwards.* The guest changes its mode only once quorums of the log and of each group have answered it, so the newcomer waits.
- *The steward fences the log before the manager has missed the servers.* See [2518](2518-a-detached-volume-is-unreadable-after-a-reader-has-left.md).

| other option | why not |
|---|---|
| A reader that leaves the holder in sole mode | The reader would have to ask the holder, which may lie, or be on no network of the reader's. |
| Shared reads from 2f+1 members | They can miss an acknowledged write. |
| The same for a lone `--mode shared` writer | A second one may be attached with no record, and a lying one could then write unseen. |

**Cost.** The first read without a quorum takes half a second. A change of mode takes one more round trip, during which the guest runs.

**What remains.** A block whose write was in its second round when the servers died cannot be read until one is back. A reader may have returned that entry, so the old contents are unsafe. A close may drop it, so the new ones are too.
Servers that die during a change of mode or a close also still stop reads. Entries 2628, 2629, 2802 and 2804 have more.

**Tests.** `watched_holders::` in the simulator, with the mutants `reads_past_own_entries`, `few_own_witnesses` and `leaves_without_quorums`, and `lab/reproducers/finds/sharing/a_reader_stops_a_guests_reads_beside_2f_dead_servers.py`. One of those stories is expected to fail.

**Later.** Since [3000](3000-the-mode-follows-the-attachment.md) the guest stays the holder, so all of this is gone, and so are those rules. The stories are now in `followers::`, and all pass.
