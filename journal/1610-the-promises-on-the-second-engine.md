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

The build was `dev`, the disks were in memory, and the load was 80 to 180 on 32 cores. The calls of the controls and the power cuts are not counted. All seven controls found their faults.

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
  That build's sharers discarded only whole blocks, which fits all but P22, and is not proven. The story passed at d1efc0db and a4565970, with other seeds.
