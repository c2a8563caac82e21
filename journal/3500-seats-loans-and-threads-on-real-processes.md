# Seats, loans and threads on real processes

An independent test, by a model that wrote none of them, of the changes after 52a551d7: the changes of seats, the loans, the copies that are made ahead, the crew, the fence check by `Get`s, the gathered writes and the gateway's handover.
**It found no lost write and no wrong answer.** The machine was overloaded throughout, so nothing here measures speed.

## What ran

Each change was read against SAFETY, and run on the builds of its time, up to a543dad5.

| what | how much |
|---|---|
| `stonework-lab torture`, twice at 4+2 and once at 16+4 | 750,000 calls through 233 faults |
| a story on the rig of `lab/promises`, at 4+2 and 8+4 | over 3 million calls through over 450 faults |
| `lab/promises/strict.py --minutes 0.3`, with the power cuts | 81 of its runs |
| fresh seeds | 3,500 in each of the four ranges |

That story has a server die, drain, stutter, lie, or return on an empty, an old or a just copied disk. While the repair is under way it kills, pauses or cuts off other nodes, moves a volume, takes a snapshot, replaces a gateway or restores the manager.
In five runs the disks were full, and a neighbour trimmed and refilled its volume, so that room was lent and recalled. It is not kept, since it draws its faults at random and torture has most of them.

## What it found

- **[A full server may not get a rotten part back](3501-a-full-server-may-not-get-a-rotten-part-back.md).** That is older than these changes.
- The crew's links and a handover could together pass a server's `links_per_key`, with more than 20 workers. That was found by reading, and the crew is now smaller there.
- One seed in 1,500 with bare quorums failed in its own steps, since `Story::replace` allowed four exchanges of ballots, and that run needs five.
- The story `sharers` demanded that a liar's block be read without a manager. Since writes are announced, P43 lets that read wait. For the two lies that leave an unfinished write, the story now demands another block without a manager, and that very block with one.
- Four changed tests had become less strict. Three are strict again: a snapshot's refusal needs full disks, equal slack is asked of eight volumes, and a commit lowers a quota by no more than it returns.
  The fourth is `a_small_volume_is_overwritten_many_times_without_a_manager_whenever_that_goes`, whose guest is held to 1 GB/s while it has a manager.

## False alarms

- Two paused servers ended by SIGHUP at the moment when the shell that had started the test ended. Such tests need `setsid`.
- `cut_seat_changes` and `cut_log_changes` missed their aim in three rounds, and met it with `--minutes 1.2`.
- `stonework-lab load` trims, so its later writes rightly get ENOSPC on full disks.

## What was not reached

No real process ran with a volume large enough for a census of several commits, and none handed over a connection with TLS. Mixed releases, the mutants and the fuzz targets were left to their own tests.
