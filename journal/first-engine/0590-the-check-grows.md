# 0590. The check of the promises grows, and the state of W1 to W16

[The check](0270-a-check-that-excuses-nothing.md) had never looked at P38, P53 or P63, and it did not play four wrong answers that were known. These runs are new.
[AUDIT](../docs/AUDIT.md#the-check-of-the-promises) has their results. CI plays none of them.

| run | what shows that it can fail |
|---|---|
| `standbys`, `standbys_with_late_commits` | Both break P40 at 0551526 (L26). The judge's new rule has a planted record. |
| `resends`, `resends_with_late_fin`, `reconnects_behind_proxy` | Each breaks P45 at 0551526 (N362, L7). `reconnects_behind_declared_proxy` is the last with `behind_proxy` set. The judge's new rule has a planted record. |
| `deletions`, `unheard_deletion` | They share their verdicts, and the second breaks P44 and P56 at 0551526 (L13). |
| `placement`, `seeing`, `linux`, `lost_commands`, the power cuts | Each has a `control_` run, which must find its promise broken. |
| `full_and_forgetful` | It stops unless its samples show both blocks that the full server holds and blocks that it lacks. |
| `late_reports`, `hoarders_on_full_disks`, `turns` at 8+4 | Only `control`, whose verdicts on stalls and on the record they share. They found nothing at 70b0f0b either. |

The judge has two more rules. A dead holder's write may not appear after its standby has read the block. And a write that was given up may not land on top
of a later one on *any* connection of its client, where before only a new connection counted.

Two first results were errors of the new stories, which were corrected.

- `lost_commands` demanded that a command succeed although the manager was out of reach for 3 s. Nothing promises that. It now breaks only the one link.
- `full_and_forgetful` demanded the same blocks back after rot in any file. The rot made the store report its files as damaged, and it filled up again, but not with all of those blocks. A
  server that has lost its records cannot know which it held. So the story now demands the same blocks after rot in the cells, and four fifths as many after an empty disk.

`stays` demanded that a liar be named even in a short run that had drawn only silences and absences. Its first round is now always the lie `corrupt`, and the demand is the same.

Since [N606](0606-a-removed-host-went-on-writing.md) a removed liar is listed as `KEY (old key)`, and the check took that for a correct node. It now compares the key.

The admin of the power cuts passed `volume delete` an option that it does not have. So no deletion succeeded, and until that was corrected no run showed that a deleted volume stays deleted.

The audit's recorder could go on dialling a dead gateway after SIGTERM, because `asyncio.wait_for` swallows a cancellation that meets a refused dial. It now looks at its flag.

## The checks that had been loosened

| | what was loosened | state |
|---|---|---|
| W1 | The comeback tests turned quick writes off, or added a spare. | Strict: default settings, and no spare. |
| W2 | The simulator excused stalls beside a quick version. | Strict: that went with quick writes. |
| W3 | The simulator excused disks that were lost in quick succession. | Strict, in the simulator and in [the model](0512-the-model-excuses-less.md). |
| W4 | The audit made liars honest after 20 s. | Strict. |
| W5 | The audit undid faults after 6 s. | Strict. |
| W6 | Seeds with f+1 faults get no spare and no moves. | **Still loose.** Nothing random checks the answers of a move beyond the bound. |
| W7 | A move to a dead server excused every group. | Narrowed to that group's volumes. It still excuses their reads, as well as writes and closes. |
| W8 | The check of a close left out a server with a new key and a lost disk. | Strict. |
| W9 | Torture let the shared volume wait for the manager after used-up timestamps, or any close in the round. | The first excuse is gone. A close now excuses the sharers only until each has had [a trim](0622-torture-took-a-spared-grant-for-a-new-one.md) served behind its fence. What is left is H25. |
| W10 | Torture demanded no progress beside a move. | Strict. |
| W11 | Lying clients avoided the timestamps of quick writes. | Lapsed with quick writes. |
| W12 | A full server never had to get back what it had lost. | Strict for a server in sync, in the audit's `full`, and for one that is not, in `full_and_forgetful`. |
| W13 | A false close excuses later reads of its block. | Fair: the liar could have written that block. |
| W14 | No simulated trim is larger than a small quota. | Strict, since the fix of [N333](0201-a-trim-larger-than-a-quota.md). |
| W15 | A test demanded a false accusation, and seeds failed only on `certain` ones. | The test is turned round, and seeds fail on `forgot` and `invented`. They still allow the other `likely` kinds, which only the check's P34 counts. |
| W16 | A failed run of the audit was repeated with new seeds. | Fair now: its cause is [fixed](0154-a-piece-that-pins-the-ring.md), and every run is recorded. |

With W9's first form, which took any call as evidence, torture passed two runs of 240 s with 71 faults of the manager (`--seed 11` and `12`, `--only manager,client,server,lie`). It used the excuse once.
