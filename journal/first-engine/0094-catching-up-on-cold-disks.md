# 0094. Catching up on cold disks, and what the last review left

## A server that missed 20 s of writes

We measured six servers at 4+2 on 8 cores and one disk, with 4 GiB of volumes, disks that were 87% full and caches of 16 MiB. One server was killed, missed
20 s of the mixed load at 3,000 I/Os a second, and was started again. The latencies are those of a run of 40 s that included the catching up.

Under load, its loop made 32,000 blocking reads, against 87 when idle. A client that asked for a block began a resync of its extent at once, and a resync
began by listing the member's own records, which nobody had fetched.

| | in sync after, s | blocking reads | read p99.9, ms | write p99.9, ms |
|---|--:|--:|--:|--:|
| while the server is down | | | 7 to 9 | 11 to 14 |
| before | 16, 17, 17, 17 | 32,000 | 16, 18, 19, 13 | 34, 32, 35, 34 |
| fetch the records, then ask the peers | 9, 12, 10 | 49 to 70 | 22, 49, 31 | 58, 78, 61 |
| **ask the peers, and list the records once they are resident** | 15, 14, 13 | 65 to 182 | 38, 27, 30 | 76, 82, 61 |
| the same, with one fetch of records at a time instead of two | 13, 15, 14 | 53 to 87 | 16, 32, 75 | 35, 53, 98 |

Without load it took 8 s before and 7 s after. We chose the option that needs no new queue. The single fetch gained less than the noise.

**The guests' tail got worse.** The blocked loop had slowed the resyncs down. Each resync makes all six members read about a megabyte, which saturates a disk that
they share, while the rebuild throttle charges it only 24 KiB. To charge what is read should bring the tail down, at the price of a slower catching up. We have not tried that.

## A whole group that restarts under load catches up very slowly

We then killed all six servers under that load, and started them a second later. They got 22% of the way and no further, and the guests had no reply for 120 s. With the
fix above they stopped at 14%. Each server read 500 MB a second all the while. Clients kept 16 resyncs running in each of 12 groups, so about a thousand requests for
listings waited at each server, which could serve 430 a second. Our reading is that resyncs reached their limit of 3 s before m listings had come, and began again at the end of the queue.

Now clients may have only two resyncs in a group that have yet to reconcile, and a resync waits four times as long for its first m listings. With the first limit alone, the servers had
come 53% and 67% of the way after about 20 s, and with both 69% and 75%.

**That was progress and no cure.** In a longer run they had reached only 87% after 70 s. We stopped them after 150 s, when the guests still waited and the server that we watched had caught up in no group.
After shorter runs, a start without load had finished the rest within seconds. At about 60 s, a server still read 440 MB a second, and got 800 requests for listings and 1,400
Fetches a second. Each server had read its data eighteen times over.

### The cure

That a start without load took seconds was the clue. Anti-entropy clears an extent with at most one read at each member, and mostly with none. A resync reads it at all six members, and
each of the six may begin one. With thousands of the guests' reads waiting, the clients' resyncs took the disks from anti-entropy, which never ended. Each row is the same kill of all six servers,
sampled every 5 s, on 8-core VMs of which some also ran other work.

| | the guests' backlog was gone after, s | health was `ok` after, s | listings asked of one server |
|---|--:|--:|--:|
| as it was | not within 41 | not within 41 | 3,500 in the first 10 s |
| keep the records of 256 more extents in memory | over 11 | not within 42 | 3,600 in the first 11 s |
| clients cause no resyncs at all | 11, 11 | 5, 11 | 129, 287 |
| **at most four a second for extents that anti-entropy has not reached** | 5, 10, 10, 11, 15, 15 | 5, 10, 10, 15, 17, 21 | 950 to 2,700 |

Our first guess, more memory, did little. To cause no resyncs is quickest here, but a read that needs a joining member would then wait for a comparison that the rebuild throttle can
hold up for hours. So clients keep that right, at a rate that takes a small part of a disk. The story `clients_cannot_have_every_extent_resynced_ahead_of_anti_entropy` pins the limit. No test
reproduces the overload itself, since the simulated disk has no queue.

In the overloaded state, honest servers also accused each other of inventing versions, probably because their Fetches timed out. We did not follow that up.

The first table of this entry was measured without any of these limits.

## Seed 820160778: the check was wrong

The simulator notes what each member has committed when a sync check is ordered, and demands that the member is not alone with that when it passes. Server 7 had
applied a Commit that was not yet durable, and had not acknowledged it. A crash then took it back, and the simulator still held server 7 to it. A crash now lowers the note to
the version that survived. The one server that had kept the version still has to finish it, as the story
`a_member_passes_a_check_without_a_commit_that_its_crash_has_taken_back` shows.

## What [0090](0090-a-review-of-digests-and-full-members.md) left

- **A sync check stopped all writes while servers could not reach each other.** A member now refuses tags, and begins the check's cycle, only once m peers have answered.
  That is as safe as an order that arrives late.
- **A second start forgot that the store's files were damaged.** An empty file now marks them until the scrub has ended. A flag in the checkpoint would have
  changed the format, and would not be durable before new writes had hidden the damage.
- **Seeds never ran the writes that skip their records.** The simulated disk now allows them two times in three.

## Seed 942083805 is open

One of 212,000 fresh seeds failed, and it fails without these changes too. No answer is wrong, but the group never heals, and the volume's sharers wait.
The fault is within the bound: one liar, which stays silent. We first guessed that a quick version could be neither reconstructed nor refuted. It can be
reconstructed, but **the joining member has no budget left in which to keep it.** At commit 3f07473, the run goes as follows.

1. A lying writer leaves a quick version of block 2 at servers 1, 3, 4, 8 and 9. Server 7 denies it. Servers 3 and 9 then become sources. The liar takes the
   position of server 3, and server 6 that of server 9.
2. Server 6 is joining, so it must reconstruct that version or hear two denials before it catches up on the block. Its predecessor holds the version, which leaves one
   denial. It begins to fetch at 151 ms, and has the sources' pieces at 181 ms.
3. A joining member takes Prepares. By 155 ms, two correct sharers have used up the volume's budget at server 6, with writes that other members refuse as over
   their quota. So `has_room_for_quick` says no, and server 6 discards the piece. It never asks again, since the budget stays full.
4. Only a close would retire those pending versions. The steward's read of block 2 finds three pieces and one denial among the members. It does not ask the sources, and server 6
   refuses the Read, because it has not caught up.

So the joining member waits for the close, and the close waits for the joining member. [0075](0075-a-review-of-quick-writes.md) made these reconstructions fit the budget, and noted that a member
without room "stays unsure, which is safe". It overlooked that a *joining* member which stays unsure never catches up. With the budget's check taken out of
`has_room_for_quick`, the seed passes.

The wait ends when the silent member answers, or when an exclusive holder overwrites the block, for which it may use the reserve. The story
`a_joiner_without_budget_for_a_quick_version_waits_for_the_silent_member_or_an_overwrite` shows the wait and both ways out. The default budget is 131,072 versions or 512 MiB, and the seed's is 16 KiB.

We have not fixed it, because each small change only moves the problem:

| option | why not |
|---|---|
| Let a joining member exceed the budget | Past 160,000 blocks it lists nothing, and two such members stop every close. A tenant could then do that without a silent server. |
| Let it use the holder's reserve, or keep part of the budget for these reconstructions | A tenant chooses how many quick versions there are, and can leave more than any such share. |
| Let it catch up while it is unsure | The sources would be dropped, with the fourth piece of a write that may have been acknowledged. |
| Have the closer send Vouch, so that members reconstruct at its expense | A Vouch needs the secret, which a quick version's writer has not revealed. |

The cure that we would try has two parts. The closer should fetch a quick version's pieces from the sources too: a version that the joining member cannot refute has, unless a higher one is committed, m correct holders among its peers and
its predecessor. The closer should also split a run on which it is stuck. In this seed, block 3 needs the denial of server 6, which has caught up on that block, but refuses
any Read that also covers block 2.

## Seed 961102876 is open

It was the one failure among 500,000 fresh seeds at `c81dc0f`. The group had two sources, and one of them had died with its disk, as had one member. With more than f sources, a
closer must hear all but f of the members and sources together, so every close waited. That run's grace was a year, so the dead member was never replaced. No answer was wrong. The closer
follows its rule, and the simulator counts the run as within the bound. We changed neither, and stated the wait among the limits. That a replacement ends the wait is argued and not tested.
