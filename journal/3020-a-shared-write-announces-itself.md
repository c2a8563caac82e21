# 3020: A shared write announces itself

**The problem.** A sharer may die with its entry on the way. That entry must not appear after a survivor has read or written the block. Five open bugs had this shape or its twin, the order of a block's sectors:
[2302](2302-a-dead-sharers-write-lands-on-a-later-acknowledged-one.md), [2851](2851-a-suspended-entry-in-a-cut-link-undid-a-survivors-write.md), [2874](2874-an-entry-that-is-sent-on-undoes-a-survivors-write.md),
[2702](2702-two-reads-disagree-on-the-order-of-two-sectors.md) and [2840](2840-a-write-of-a-block-lands-beneath-one-of-its-sectors.md). Each earlier fix had added a guess: signed timestamps, a wary reader that descended
through half-stored entries, a second collect, and entries that were halted, suspended or orphaned by timers. None could help against an entry that no member had heard of, since a write's first round left no trace.

**The rule.** The first round now leaves one. A write guesses its number from the clock, and announces its name to q members. If the guess is beaten, it announces one higher name. Then it asks whether its guest is still connected,
and only then sends the entry. A reader takes the k-th highest announced name as due, and waits for an entry that high. [PROTOCOL](../docs/PROTOCOL.md#shared-mode) has the whole rule, and [SAFETY](../docs/SAFETY.md) the argument.

## The options

| option | verdict |
|---|---|
| More timers | The count of such bugs over four releases went 14, 4, 7 and 13. |
| The reader voids a write in doubt, as in FAB | Its live writer then fails, or may take effect twice, and readers can starve it. We took only FAB's first round. |
| Ask for the highest number, then announce, then store | Three rounds for every write. A guess from the clock makes it two unless the block is contended. |
| Only whole-block writes, for one order of a block | QEMU would merge sectors by itself, and undo its neighbours'. |
| A read gives up without a manager, as before | In the model, a dead write then appeared late in 118 of a million runs. |

2840 had said that a block's order needs consensus. It does, and the close is that consensus. What was wrong is the guess that every such read would need one. A reader of a *rough* block only waits until no write of it is announced, and that is nearly always at once.

## What a model found before any code

A model of one block played random schedules with a lying member, a lying client, deaths, restarts and closes. The old rules showed all five bugs. The new ones held in 7 million runs, and each of 19 weakened rules failed, some only three times in a million.

- **The first wording hung without any fault.** A round ends at q answers, so a member may miss a replacement or an entry, and keep the announcement open. With lost messages and no manager, 9.6% of the runs hung. So a writer repeats which of its writes have finished.
- **The obvious mend was wrong.** If higher entries close an announcement, its replacement can land between them. That broke a block's order in 108 of 100,000 runs.
- **The k-th highest answer is too low for a writer,** though it covers all that q members know. A read also returns names that only f+1 correct members have told it.
- **Today's rule after a close was wrong too.** A write whose block was since overwritten piece by piece was acknowledged, and may have had no place in the block's order. It now ends as in doubt.

## What the code added

- **No list of finished writes.** The model's members remember each for ever. A writer numbers its writes, and sends "all below n, except these" with its tags. A member keeps only the last such message of each client.
- **An announcement that is called finished keeps its room** until higher floors cover it. A liar could otherwise fill a member's memory with names, at no charge.
- **A number far ahead.** A lying member can repeat a number that only a member with a fast clock has taken. The k-th highest is unsafe, as above. But any q answers will do, so the writer waits for the rest, and takes the lowest q.
- **A restarted member reads no rows.** It serves only the closer, so floors are no longer stored, and the refusal `Collected` is gone: a reader concludes nothing from a denial.
- **Entries are still enclosed in the answer to a read,** since that is what makes it one round. They no longer prove anything.
- **A reader asks eight times** as well as waiting a second before it has the log closed. Among thousands of writers a round takes a third of a second.

The simulator's judge takes each sector by itself, and so had never seen 2702 or 2840. `play_one_block` now searches for one order of a whole block, on the real code, with lost messages. 84,000 seeds of it found no violation.

## What it costs

`stonework-lab hot --clients 1000 --processes 2`, on 16 blocks, half reads. Each row is one run of 15 s, with the development profile, on six cores of a machine whose load was three times its cores. So the rates mean little, and the CPU more.
It is that of all processes, less that of a run of one second.

| | rounds of a read | CPU for each call | calls a second |
|---|---|--:|--:|
| before | 99.9% one | 1.24 ms | 3,603; 2,768 |
| announcements | 99% two | about 1.7 ms | 1,870 |
| and tags that wait for the next round | 99% two | 1.31 ms | 3,062 |

Our guess had been that the extra rounds would be the cost. It was the tags. Each client has its own connections, so a member pays for each packet. Tags went out 10 ms after the fifth acknowledgement, in packets of their own, and often again after the sixth.
They now wait for a round trip, and then leave with the client's next request. The old protocol would probably have gained from that too.

With 5,000 clients, the old and the new code ran side by side on the same twelve cores, for 40 to 45 s, once for each row. The generations count the closes, two to each, and setting up takes 7 to 11.

| a reader has the log closed after a second and | calls a second: old; new | generations: old; new |
|---|--:|--:|
| 16 times its shortest round trip | 4,628; 2,630 | 11; 29 |
| eight questions | 3,674; 4,504 | 11; 11 |

The first rule looked equal to the second, and held with 1,000 clients. But some of 5,000 readers always have one quick round trip and then a slow one. The second row does not show a gain, since the runs did not overlap fully: both took 2.2 ms of CPU for each call, with the set-up.
In it, 96.8% of the reads took at most three rounds.

The model had predicted five rounds for a contended read. It asks again at once. A reader that first pauses for a round trip mostly finds the entry stored. With 32 clients on one block, 81% of the reads took at most two rounds, and 98.9% at most three.
So `hot` now demands three rounds where it demanded [two](2467-reads-of-hot-blocks-take-three-rounds.md).

**The price.** With no manager, a read waits for sectors that a dead, lying or blocked sharer has announced, until somebody overwrites them. With two fragments and a silent member, a reader can neither return the entry nor rule it out.
