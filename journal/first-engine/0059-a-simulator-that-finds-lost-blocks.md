# A simulator that can find a lost block

## The problem

A review found ten defects in the protocol while 350,000 seeds were clean ([0056](0056-closing-a-generation.md)). The simulator had
one group, a model of the manager, and liars that were fixed for a run. Worst, it counted faults over the whole run: after one old disk
beside a liar, the invariant was off and every stall was excused. A block that was lost for good looked like a stall.

## What was chosen

- **The real manager, on a faster clock.** Its paces are seconds, and a storm lasts less than one, so its clock runs 2 to 64 times as
  fast. Calling only its planner would have been cheaper, but two of the defects lay in what it concludes from late reports. It makes
  moves that no model of ours had: it seats a source again in one run of ten, and moves a full server unasked.
  One setting, the seats for each server, keeps a run to three groups. Signatures are remembered for each thread, as before.
- **Stories keep a manager that is played by hand,** since a story must say just when a record is signed.
- **Faults are counted at each moment,** and the count alone excuses nothing. A stall is excused only while the disks show a
  block that lost its holders at a moment beyond the bound, and then the run must cure it with one write. That is one run in 1,000.
- **A liar reforms under a new key.** With the old one it is still faulty, since its tags name an incarnation that nothing voids.
- **Checks of what the liars could do,** beside checks of what they did. See below.

A seed takes about 20 ms of one core, where it took 7. The machine was loaded, so both figures are rough.

## What it finds in the old protocol

30,000 seeds on the rules of 8d42090. The failures were sorted by their last messages, and only some were read in full.

| defect | failing seeds | as |
|---|--:|---|
| 1, an old disk brings back a swept version | 157 | too few holders, with one fault at a time |
| 3, a retired key gets its vote back | 59 | a host or a member goes back to an older key |
| 4, a commit at a source | 21 | members that are never whole beside a source |
| 5, and other quotas that a liar keeps full | 48 | a write never ends |
| 10, and the stated wait after a dead write-back | 13 | a read never ends |
| 2, 6 and 7 | none seen | 6 has had a check of its own since |

8 is beyond the bound and is left out, and 9 is in the gateway. Defects 1 and 4 needed an ambush each: without those, 100,000 seeds
failed once or twice in a way that could be theirs. An ambush that is written after its defect proves less than a storm would.

## Our wrong guess: that the history would be enough

On the new protocol, 100,000 seeds were clean at once, and we nearly believed them. Then we took 17 rules out, one at a time, and
3,000 seeds caught only five. A broken close leaves a version that *could* surface, and garbage collection nearly always rewrites it
before a liar gets round to that. So the checks now fail at the first step, as the model's did, and four ambushes aim at the thresholds.

| taken out | first failing seed, before | after |
|---|---|--:|
| the second round of lists | none of 3,000 | 508 |
| m+f lists, for m | none | 456 |
| the sources' lists | none | 19 |
| learning the fence after a start | none | 97 |
| stale disks | none | 34 |
| 2f+1 to follow, for f+1 | none | 178 |
| finishing lone commits | none | 672 |

A few thousand seeds still catch none of these: lists from one incarnation, the revision in a list, the handover, the second "whole",
and the check before a source is seated again. Those rest on their stories and on the manager's tests.

## What it found in the new protocol

- **One write took effect twice** (1 of 15,000 seeds at 8+4). A sharer's write W was read, and its acknowledgements were late. A lying
  sharer committed L with the same rank, a higher digest and a junk hash. The steward rewrote L, and its honest seal had a digest below
  W's. So W's writer took W for lost and made it again, and readers saw W, then other writes, then W. The writer now compares ranks alone:
  a write of the same rank is concurrent, so W may always count as just before it.
  `a_write_that_was_read_is_not_made_again_over_a_liars_write_of_the_same_rank`. Over 300,000 seeds at 4+2 had missed it. An ambush for
  such writes came afterwards, and even that meets it only once in 1,000 tries.
- **A dead write came back after two restarts** (2 of 100,000 seeds). A stale disk's piece was set aside and removed, and the next start, finding it gone, removed
  its note. A later crash brought the piece back, as `Storage` allows, and it was pending again. The note now stays until a commit has passed it.
- **Whole with a lone commit** (1 of 300 at 8+4). While a member compared its lone version, a liar had it commit another, which no listing could confirm and which was
  therefore excused. The version from before must now be shared.
- **A leak.** A server with a stale disk set a pending piece aside, and was replaced before it had caught up. It kept the piece for good,
  since it looked for data to give up only in extents with a record or a pending version. 3 of 120,000 seeds.
  `a_server_that_leaves_before_it_has_caught_up_gives_up_the_pieces_that_it_set_aside`.
- **A close can miss a robbed version** (1 of 120,000). B is committed only at X. Two disks are lost in quick turn, which leaves B three
  holders. X does not list B, the second holder is not heard, and the third lies and later reforms. One more liar could now finish B. The
  close's argument, that a committed version has m correct holders, fails for a robbed one. PROTOCOL.md now says so beside that limit.
- **A change of key hides a stale disk** (by reading; an ambush that was altered to try it failed at seed 142). Three holders of B run on empty
  disks during a close. Each then gets its old disk back just as its key changes. The peers have dropped the notices of the old key, so
  nobody proves a later incarnation, and B has three holders again. A liar that hides B and then reforms with its disk is the same case.
  To count every new key as a stale disk would stop a group whose keys are all changed at once, and to keep the old key's notices
  takes a new field and a rule. It takes 2f+1 such holders and then a liar, before any collection, so it is a stated limit for now.

Every other failure was the simulator's own. A quota was smaller than one trim. Pieces that were set aside counted as holders. A source was
expected to collect garbage. A copy of a disk did not report the records that it had lost. A lone commit whose piece rotted beside f liars
was not seen as robbed. And runs that exceed f on purpose must have no
moves, but the manager made some for full disks.

## What it still lacks

One host serves one volume on one thread. The manager restarts, but never from an old copy. Calls to the manager take no time, though
heartbeats do. No run has a move beside more than f faults, since a stale read is then a stated limit.

## Two million seeds

With quick writes, 2.4 million fresh seeds at 4+2 had 25 failures. **None was a wrong answer or a lost write.**

| seeds | what | now |
|--:|---|---|
| 11 | "a secret that was never shown", after a steward recovered a quick write | The check was wrong: it looked at a rewrite's pieces only at its first Prepare. All 11 pass |
| 8 | a liar claimed to be unsure, so a server that was down was replaced beside a lost disk, and two newcomers waited for each other | The short grace now needs every other member to have caught up. That move can still come just before a disk is lost, so runs with f+1 faults have no spare, as for the other moves that nobody asks for |
| 3 | a correct writer stalled on a quota of 8 KiB, which is smaller than what it had in flight: its writes each got in at different members (29043664, 39145472, 25136301) | **Open.** The real quota is far above a gateway's window, but hoarders can shrink it |
| 2 | a member was whole and lacked one piece (31060864, 30106719) | **Open.** It crashed, or its disk was copied, after the store had dropped a rotted piece and before the member's note of that was durable. The slots report a rotted slot as a lost record, so this may not reach them |
| 1 | the manager seated a server that had just died, beside another dead one (26214266) | Two faults, which the simulator counted as one |

After those changes, 2.01 million more at 4+2 had 11 failures, and 32,000 at 8+4 none. Again no answer was wrong.

| seeds | what | now |
|--:|---|---|
| 1 | the manager panicked at the drain of a server whose removal ended in that very turn | fixed |
| 4 | stalls with a quota of 8 KiB and many refusals (53100776, 57006982, 59019302, 66044643) | open, as above |
| 3 | a whole member lacked a rotted piece (54014803, 60034143, 68033048) | open, as above |
| 1 | a server that had just died was seated beside another dead one (55099080) | as above |
| 2 | the newest commit had fewer than m correct holders (61049483, 63040651) | **Open.** In the first, a cut-off member accepted a lying writer's Commit on the tag of a disk that had been rolled back, after the check that declared that fault over; then another disk was lost. That is the limit on faults in quick turn, though the operator had waited. The second has a liar and a move, and was not traced |

The seeds are those of that day's code. Among the default ones, 60788 overlooked a rotted piece. Every case that is marked as open here
has since been traced and closed: [0077](0077-the-last-five-seeds-in-a-million.md) has the causes, and the seeds that were run afterwards.

## The review's defects as mutants

Of 2,500 random seeds, so many catch each: defect 1, by its three rules, 2, 8 and 20; defect 3, one; defect 4, seven; defect 6, thirteen. None catches defects 2 and 7, or
the forgetting of pieces that were set aside, which rest on their stories. Defects 5 and 10 can no longer be expressed.
