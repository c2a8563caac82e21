# 1581: A review of the second manager

A reader who had written none of it read the manager's records, recovery, confirmations, quotas and service, and the ledger, with a failing test as the aim. The tests are `doubts.rs` and `extremes.rs` in
the manager's `tests/decisions`. The planner's placement, the tokens, the web page and most of the etcd client were not read. Shared attachments came later.

## Fixed

| finding | cause | fix |
|---|---|---|
| Two records under one revision, if an old copy starts half a second before its servers, or beside two late ones | The check's timer ran from its start, and threw away the proposals that had been shown. | The check waits for the 2f+1 members that the record needs anyway, and heeds all that they show. |
| `detach` was confirmed while the host wrote on | An old copy that lacked the attachment had nothing to fence, and had heard no server. | No fence holds until 2f+1 members of the log have reported no later record. |
| `delete` was confirmed while no server had the deletion | A report that lacks the volume counted, also one from before the volume existed. | Such a report must follow a response that was sent after the deletion. |
| A former member could leave by reports of an older commit | The revision that first names an epoch was remembered past a recovery. | It is kept with its epochs. This was found by reading: the attempt at a failing test was stopped by another guard, and stays as that guard's test. |

## Open, each with a test that is expected to fail

- An old copy still signs a second record if all who have the first one's proposal are late, and 2f+1 others answer. To wait for q would close that, and would stop every fence after a restart beside 2f dead servers.
- A proposal that a crash has left is signed without a look at the space that has been promised since. So servers can be promised more than they have.

By reading only: the first thin volume that is opened on several groups gets all the spare space, and not half. It gives it back when another needs it.

## Attempts that found nothing

- The least and greatest numbers in each field of a server's report, in `Open`, in `Room` and in a host's traffic.
- By reading: a record, an admission or a steward's command that leaves before its transaction. A deposed etcd leader can have a proposal stored, but cannot save the record, and so shows it to nobody.
- By reading: a quota that falls under a log. Both callers of `lower` begin a log, and it asserts that.

## The changed fault tests

The manager's tests were changed before their first commit, all but the last here, so their first forms could not be read.

| test | verdict |
|---|---|
| An old copy that no heartbeat reaches, with a wait of 1 s | Sound. The wait lets the members get the record, and the next test is the case without it. Neither had a late member, which hid the first finding. |
| An empty database never resumes | Sound, but narrow. It now also asks without force, and after a restart. |
| Sixteen quotas within 5% | It compared only with the first, from below. It now compares the least with the greatest. |
| A liar's quota below 4 × 256 parts | Too loose. 3 × 256 holds, and is back. |
| A trim, with a pause in place of a commit | The case with a commit was lost. There are now three: a commit, a pause, and neither. |
| Commit f88c34a4, read and not run | Stricter: each expected failure gets a twin that passes, and the loads excuse less. But `close_beside_2f_dead.py` now expects any `TimeoutError`, so a stall at an earlier step would pass too. And the excuse for a second copy of zeros never expires. |
| The guests' `--code` | Right. Two liars were beyond the bound of a 4+2 volume, and the test now asserts each volume's code. |

The gateway's dropped unit tests are of three kinds. Those of the offload have no subject any more. Those of the ledger belong to shared mode, and return with it. Those of repeated writes went with that
rule to the holder, whose stories cover a repeat after the steward's close and none after another holder's. Two promises have no directed test: that a repeated write does not pass a later write or trim
that overlaps it, which only the simulator's judge would see, and that of a write in parts only the interrupted part is repeated. The four tests that compare `docs/CONFIGURATION.md` with the settings were not copied, and
must be at the swap.

**fio's crc32c in `tools.rs`** would accept an earlier round's block, but hides next to nothing there. The three jobs write disjoint ranges of a new volume, each block once, and the check after a crash
reads what one job has written. A stale read is then zeros, which fails. So those jobs do not test overwrites at all; the images that are copied over them and compared do.
