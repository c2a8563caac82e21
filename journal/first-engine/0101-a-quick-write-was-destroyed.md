# 0101. L1: an acknowledged quick write was destroyed, so quick writes are gone

A **quick write** was a holder's write that the gateway acknowledged after Prepare, because all n members had stored it
([0069](0069-quick-writes.md)). Its Commit followed later. A closer had to recover such a write unless f+1 members *denied* it.
**`70b0f0b` is the last commit that has the code,** and its `docs/QUICK-WRITES.md` has the rules.

## How it showed

One server lies, and no disk loses anything.

1. B is acknowledged as a quick write, and the gateway dies before a Commit arrives.
2. Server 6 takes position 3, and never catches up. Server 7 replaces it, so 6 becomes a source.
3. Source 6 never had B, so it denies B. With the liar that makes f+1, and server 7 is sure that B was never acknowledged.
4. The next closer counts the denials of 7 and of the liar, and rewrites the older value over B.

## The cause

A joining member counted the denial of the source that it replaced, although that source had never caught up. More broadly,
an acknowledged write that is committed nowhere needs its own rules for every restart, move and close, and each of those had a
hole: see also [0102](0102-a-refused-write-replaced-a-zeroing.md) and [0141](0141-blocks-that-waited-after-a-crash.md).

## The fix

Every write takes two rounds, and is acknowledged once m members have committed it. The holder's side, the recovery, unsure members,
the deferred Commit, the shorter grace, the record's field, `--quick-writes`, `volume set` and `gateway_quick_writes_total` are deleted.
A timestamp's lowest bit means nothing any more.

**Old disks are refused.** A disk of `70b0f0b` may hold writes that were acknowledged and never committed, even after a clean stop.
This build would take those for a dead host's leftovers, and destroy them. So the store's format is now `slots-5`, and the manager's rows have
format 5. A node refuses the old ones without changing them, and says to export the volumes with the old build and import them into a new cluster.
Opening the manager's file does change some of its bytes, but the old build still runs on it. An old back-up is refused too.

## Attempts that failed

- Counting a source's denial only if the source had caught up passed the story, but seeds 1511, 10799 and 13246 then never healed.
- Switching quick writes off by default is no cure, since a lying client could still set their mark.
- Counting the denials of unsure members ended the waits, but 72 of 20,000 seeds then lost an acknowledged write.

## The tests

- `failed_joiner::` is the story above. It fails at `70b0f0b`.
- `a_disk_that_may_hold_quick_writes_is_refused_untouched` checks the refusal. `lab/reproducers/removal_upgrade.py` does so with a real build of `70b0f0b`,
  after SIGKILL and after SIGTERM: all seven new nodes refuse, no file of a server changes, and the old build then reads the write.

## Tests that changed

| test | change | why it is as strict |
|---|---|---|
| `failed_joiner::` | The Commits are let through if the acknowledgement waits for them. | At `70b0f0b` it does not wait, so the schedule there is the same, and the story still fails. |
| the stories and end-to-end tests named `quick_writes`, the model's four stories, and the mutants of quick writes | deleted | They tested deleted rules. Those that assert something else are kept: `writes_that_were_acknowledged_just_before_everything_was_killed_are_recovered`, `a_reader_that_joins_sees_every_acknowledged_write`, and the mutant `probe_ignores_pending` with a new story. |
| the lie `false-quick` | is now `never-commit` | Its write used to be allowed to take effect, and now must not. |
| the other lying clients | no longer keep to even timestamps | They may do more. |
| the simulator, the model and the audit | no longer excuse a block that waits for a quick write | They excuse less. |

## What it costs

Six servers at 4+2 with cached data, on an otherwise idle AMD EPYC VM with 32 cores. The two builds took turns, three runs of 8 s each, of
`stonework-lab nbd-load`. A figure is the median, with the range in brackets.

| | `70b0f0b` | without quick writes |
|---|--:|--:|
| a lone 4 KiB write, median, ms | 0.71 (0.70 to 0.74) | 1.19 (1.14 to 1.31) |
| the main load at 6,000 a second: write median, ms | 1.95 (1.93 to 2.14) | 2.63 (2.54 to 2.77) |
| write p99.9, ms | 8.0 (7.7 to 10.5) | 10.6 (8.0 to 13.8) |
| read median, ms | 1.12 (1.11 to 1.19) | 0.97 (0.91 to 1.00) |
| I/Os per CPU-second | 1,965 (1,879 to 1,998) | 1,697 (1,644 to 1,736) |

Both protocols' versions rose, and there is no upgrade in place.
