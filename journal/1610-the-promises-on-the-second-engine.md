# The promises on the second engine

The check of the promises decides whether the second engine may replace the first. Its recorder and judge are black boxes, and stayed. But its aimed stories held back Commits,
counted pending versions, and read files that no longer exist. Its author wrote none of the product.

## The options

| option | what it shows |
|---|---|
| Change only what fails | Most stories passed unchanged, but none aimed at a commit, a close or an admission. |
| Drop the stories that name the first engine | Less than before. |
| **Give each a successor, and add stories for the new steps** | Chosen: 90 runs, where there were 76. |

The new stories are in `log_stories.py`. Each holds back one step with the relays, which know nothing of the wire. Rounds are now counted there too, by letting requests and answers pass in turn,
and not read from the product's own metric. A holder's reads and small writes take one round, and its large writes two. A sharer's reads take one, and its writes two.
The verdict is on the mean, as before. A sharer's very first read after a restart took four.

P6, P14, P19, P35, P40, P43 and P56 were reworded as decided. P49 says sectors instead of blocks, since sharers now write those.

## The whole runs

| build | arguments | minutes | calls | broken |
|---|---|--:|--:|---|
| a4565970 | `--with-audit --jobs 5 --seed 2824489148` | 33 | 1,105,000 | **P34, P43, P63** |
| 24cdab4e | `--with-audit --jobs 6 --seed 4197850676` | 31 | 946,000 | **P27, P31, P56, P57, P62**; see [the second run](#the-second-run) |

In the first run the build was `dev`, the disks were in memory, and the load was 80 to 180 on 32 cores. The calls of the controls and the power cuts are not counted. All seven controls found their faults.

`lost_deletions` was stopped by hand. The rig waited 240 s in each round for a health that a restored manager refuses to tell. It now waits for the port, and the story then passed with the same build and seed.
The run also had a looser form of one claim of P11; see below.

## What it found

| what happened | broke | seen at | afterwards |
|---|---|---|---|
| The groups were `ok` while a dead holder's log still named a lost disk. Six disks were emptied in turn, and the volumes never opened again. | P11, P28 | 55ef15de | passed at a689f662 |
| After two dead members were given up, their log never closed. | P7, P9 | 55ef15de | passed at d1efc0db |
| A cleanly detached volume could not be read without 2f servers. | P19 | 73e129e2 | passed at d1efc0db |
| Beside a full server and a dead one, no close ended. | P36 | 1878286a | passed at a4565970 |
| A full server spent the slots of rotten parts on others. | P24, P25 | 1878286a | passed at a4565970 |
| Correct servers were accused of forgetting. | P34 | a689f662 | passed at d1efc0db |
| A stuttering server was not named, in the audit's `lies`. | P32 | a689f662, d1efc0db | a fix was not checked here |
| The last sharer hung for good after all servers had restarted, in `successions` with the seed 2576788024. | P9, P42 | d1efc0db | passed at bbf10e20 |
| A sharer hung when the manager died after a close had ended. | P43 | d1efc0db, a4565970 | passed at bbf10e20 |
| The manual listed obsolete settings. | P63 | a4565970 | passed at bbf10e20 |
| A small, full server accused a correct holder. | P34 | a4565970 | 6304720c was not checked here |
| Sharers hung beside one dead server and one old disk. | P11 | 55ef15de, bbf10e20 | 88824986 was not checked here |

## Wrong guesses

- **The first trials' liars told no lie.** They ran the first engine's proxy, so its server was merely out of reach, and nearly all passed. A run whose corrupt liars told no lie now counts as unfinished,
  and a metric that is not served is an error instead of a zero.
- **Sharers beside a dead server and a lost disk** were at first excused by P19's new wording, since their log lacks 2f members. The second reader objected that only f are down, and the strict claim is back.
- **Rolling back every disk planted no fault,** since the engine then refuses to answer. The three such controls now roll the manager back too.
- **Three new stories failed by their own errors.** `deposed_holders` had a liar beside a cut, and so no quorum. `without_manager` filled a tiny shared log with its first writes, and hung up,
  so the next connection rightly waited. `round_trips` measured sharers on a log that closed every few writes, and held a cold index to the warm limit.
- **One trial of `guests` at a689f662 broke P1, P2, P22, P46 and P47.** The one violation that was read was on the new shared volume with units of 512 bytes. Its logs were deleted by mistake.
  That build's sharers discarded only whole blocks, which seemed to fit all but P22. [It explains all five.](#the-lost-trial-of-guests)

## The second run

Somebody who had written neither the product nor the check ran it, at a load of 150 to 240. All seven controls found their faults, and 53 promises held. Each of the four failed runs was played once more at b1d56de8, with the same seed.

**`two_sources` found a bug of the product, and failed again.** With one server dead, a second was given up, and the very next `server list` showed its successor as in sync. The story then killed a third.
The successor stayed at 33% and 38% in its two groups for 150 s. By the code, a member was whole if its group had no *committed* part, and the volume was a second old.
The open bug on that column said that it speaks of segments, but it was wrong for uncommitted segments too.
With the fix 0692d015 the same seed passed nine times of nine, and the other two runs of `moves` passed. A server's own metric still has the bug.

**`audit-abuse` timed out, and its cause is not proven.** On full disks a write of new blocks waited for 20 s, and its client was killed. A new connection then did not read 448 MiB in 20 s.
Five writes of a shared volume waited for up to 22 s meanwhile, while two other volumes ran as usual. Seven replays of that story alone, with a timer, took 2.6 to 10.9 s for the reads, so the load may be to blame.

The search for the cause did find a bug that fits. While the manager won space back, a write waited inside the volume, where its client's departure did not end it. A new connection's read of 4 KiB waited behind it for 10.5 s,
until another volume's paused holder was deposed. With 68ade550 that read takes 0.5 s. The audit's part then passed, which shows little, since the replays had passed without the fix.

**Two were errors of the check.** Somebody else read each change.

| story | the error | its successor |
|---|---|---|
| `liars_in_turn` | It demanded that an heir close the log while it heard four correct members and a liar. | After 20 s only the cut ends, and the close must end beside the liar within the same 60 s. At 24cdab4e the same seed met the same wait, and the close ended a second after the cut. |
| `replaced_witness` | It looked for `recover` in the status, and found `recovered-server-7 is rebuilding`. | It looks for `recovers`, as do two claims of the audit. The parts `restore` and `deletions`, and those two claims, pass. |

These passed at 24cdab4e too:

| what | seeds | calls |
|---|---|--:|
| `successions` and `storms` at both codes, `full`, `lies`, `takeovers`, `two-dead`, and the two controls of `all.py` | fresh; 3188566887 and 2080143543 for `successions` | 484,000 |
| the part `guests`, four more times | 3266378059, 1730434811, 1350231951, 2769353599 | 751,000 |
| the audit's `lying_clients`, with the ten modes that it leaves out, alone and in league, at both codes | 1703701059, 1485384020 | 39,000 |

Those ten modes are the nine lies of a holder, and `retire-loop`. They are still no part of the check. The lab's own witness judged the liar's volume, and the audit's record only its neighbours.

### The lost trial of `guests`

a689f662 was built again, and with the seed 3918638775 it broke the same five promises. Every violation was on the shared volume with units of 512 bytes. With only the gateway's change of 69c2d5cd added, the same seed broke nothing.
P22 had that cause too. Each of its five errors was a call that leaves zeros, and that covers the same whole blocks as an earlier one on another connection. Once shrunk to those, it looked like a second copy.
