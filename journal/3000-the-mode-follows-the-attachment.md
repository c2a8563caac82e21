# 3000: The mode follows the attachment

## The problem

A second attachment put a volume into shared mode, even if it was only a reader or a standby. So a back-up job, or the first read of an incoming QEMU, made an exclusive guest change its log twice, and gave it all the waits of shared mode.
We knew from the open bugs: [2308](2308-a-reader-stops-a-guests-reads-beside-2f-dead-servers.md), [2628](2628-a-new-epoch-of-grants-stops-a-guests-reads.md), [2629](2629-a-reader-stops-a-guests-reads-beside-two-hung-disks.md),
[2802](2802-a-reader-stops-a-guest-that-is-cut-off-from-two-servers.md) and [2807](2807-a-guests-reads-stop-while-the-manager-misses-two-servers.md) all say that a reader stops a guest. Each fix had added a rule: a fourth mode, a writer's memory of its own shared entries, a standby that rests, and probes before each change of mode.

## The options

| option | verdict |
|---|---|
| Go on patching the changes of mode | Each patch had left a narrower bug, and reads that wait for announced writes would have given such a guest more. |
| Readers read the holder's log | Its entries are unsigned, members cannot see their blocks, and a close may skip them. |
| Readers ask the holder | It may lie, or be on no network of theirs. |
| Readers get the last commit, as it is | That misses acknowledged writes (P2, P42), and a migrated guest would begin with old data in its QEMU. |
| A snapshot for each batch of reads | It is right, but takes three records and a recount in place of one, and has a limit of 256. |
| **Readers follow commits that are known to be current** | Chosen. The guest notices only more commits. |

An exclusive writer is now always the holder, and a shared one always a sharer. The rules for readers are in [PROTOCOL](../docs/PROTOCOL.md#readers-of-a-held-volume).

## How a reader names the commit that it waits for

The first design numbered each petition from the manager's stored counter, as a pin is. That costs a write of the database for each batch of reads, and news for the holder with each petition, which a lying reader could send in a loop.
A nonce that the reader draws needs no counter, but the manager would keep one for each reader, and two processes with one key would overwrite each other's.

A barrier is the manager's term and a count, in memory. Terms are unique, so a restart reuses none. Only one barrier is demanded at a time, and whoever asks meanwhile gets the next, so the holder has news only once for each commit.
In a model with one block, a lying member and sometimes a lying or dying holder, 40,000 random schedules had no violation. Giving a reader the barrier that is already demanded failed in 10 of 10,000, and taking any next commit in 292.
The model has no restarts. The simulator's stories have.

## What we guessed wrongly

- **That a barrier could be treated as a snapshot.** A waiting snapshot ends the cleaner's work early. Under a steady reader the cleaner would never get anywhere, and the guest would stall for space. So a cleaning that is due goes first, and names the barrier too.
  For the same reason the holder gets 30 s and not 10, and 10 s and not a quarter of one if it is out of touch. That is what it had for a change of mode.
- **That the debt could lapse when the volume becomes idle.** A lying holder could then release and open in a loop. A release now passes the barrier.
- **That 2629 was gone once its script passed.** The script only attached a reader. When that reader also read, the steward deposed the guest for the commit that two hung disks held up, and could not close the log.
  The steward now first asks quorums, as it did for a shared log. That did not help either, since `Show` waited only for rows, and the hung work was parts. A member now writes a row before it answers that question.
- **That 2802 would only narrow.** A guest that is cut off from two servers is still deposed, if a reader waits for its uncommitted write. But the steward now leaves the volume idle, so the guest opens it without a close and reads on. It pauses for the steward's close.

## What it costs

- A reader beside a writing guest waits for a commit with each batch of reads, and needs a manager for that ([2216](2216-a-standbys-read-waits-for-a-manager.md)). So that a quiet guest's readers need none, a holder with readers commits a second after its last write.
- A lone sharer has shared mode's speed and its waits, and [a dead twin](2219-a-dead-twin-keeps-its-claim.md) keeps its claim there.
- A paused second process with the holder's key, which the steward deposes for a reader, now loses the attachment to the first. It did so before if it was deposed for silence.

## Measured

Six servers and two gateways on one busy machine, in debug builds, old and new alternately, three times each. A guest writes 4 KiB at a time, and a reader on the other gateway reads, each with one request in flight. The figures are the runs' medians.

| | before | now |
|---|--:|--:|
| the guest's write beside the reader | 5.5 to 6.7 ms | 0.5 to 1.3 ms |
| the reader's 4 KiB, beside a quiet guest | 0.4 to 0.5 ms | 0.2 to 0.5 ms |
| the reader's 4 MiB, beside a quiet guest | 16 to 21 ms | 12 to 36 ms |
| the reader's 4 KiB, beside the writing guest | 0.4 to 0.8 ms | 247 to 256 ms |
| the reader's 4 MiB, beside the writing guest | 17 to 28 ms | 244 to 250 ms |

The guest made 40 or 41 commits in the ten seconds of those reads, and kept its log.

A cluster of the old code was killed while an exclusive guest shared its log with a reader and a standby, and a lone sharer held its own. On the new code all four read their acknowledged writes, and the writers wrote.

Of 1,000 random seeds with handles, 214 catch `current_ignores_entries`, 51 `current_ignores_records`, 6 `joins_begun_check`, 3 `reuses_barriers` and 1 `any_commit_passes`.
None caught `few_current`, `current_unseated`, `current_ignores_proposals` or `names_late_barrier`, which only their stories do.
