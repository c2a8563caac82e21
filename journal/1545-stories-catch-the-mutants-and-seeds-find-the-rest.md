# Stories catch the second engine's mutants, and seeds look for what nobody thought of

## The problem

A simulator that finds nothing proves little. The first 60,000 seeds of the second engine's passed, but they had no lying host, one size of volume, ample space, and nodes within which everything ended at once. Nothing showed that they would notice a broken rule.

## The options

| what must catch a mutant | verdict |
|---|---|
| Seeds, as in the model | A seed runs the real code and takes about 11 ms, so a mutant that one seed in 150,000 catches would cost half an hour of a core. Of the first 23 mutants, 16 were caught within 2,500 seeds. The other seven were `few_lists`, `few_verdicts`, `no_slack`, `few_confirmations`, `acks_unsynced`, `reads_behind_commit` and `reads_during_move`. Scripts that name the members which a round misses have since caught the first two within 600 seeds. |
| A story that asserts what should happen at each step | Quick, but "the write is not acknowledged yet" fails with a smaller quorum whether or not the larger one is needed. Not built. |
| A story that only sets the stage, and leaves the verdict to the judge | Chosen. A mutant counts as caught only if the judge objects. All but one have such a story, and the run takes about a minute with its build. |

Each story is told with four seeds. Three of the first versions let their mutant survive, because some message that the story had not thought of told the victim the truth.

| how a liar gets its formats | verdict |
|---|---|
| Its own encoders | They would drift, and a liar whose bytes do not parse tests one line. |
| The product's, behind the feature `lies` | Chosen. Most of each misdeed is right, and one detail is false. |

Signatures are real and remembered. They were about 45% of a seed's time. A switch that fakes them would have to be in the product's binary, so there is none.

## What was found

| bug | by | fix |
|---|---|---|
| A valid certificate that also claimed a future seat got `Behind` for ever, so the close never ended. | reading, then one seed of the first 4,000 with liars | A member says `Behind` only of a certificate that fails. |
| A commit or a close whose Puts waited for room never asked for any. A pin and a later commit count their common parts twice, and a liar can get 5/4 of a quota certified. | seeds with small quotas | Whoever commits asks for what its Puts lack. |
| A liar's unnamed segments can lie far above the quota, after a rebuild or after the quota has fallen. The closer asked for too little. | reading | A closer whose Puts are refused wishes for twice the quota. One that is merely slow no longer asks. |
| A liar's false size of the index made a thin volume full. | seeds with huge volumes | The index bounds the hint. |
| Two restored managers signed one revision. | one seed in 100,000 | journal 1546 |
| A lost disk that came back looked sound. | reading | journal 1546 |

One rule went. A closer refreshed its group record if a certificate was ahead of it, and no schedule needs that: the holder can get a newer group record than its closer's only together with the fence.

## Wrong guesses

- **That `adds_ahead` is needless, as it is in the model.** Members look for a segment only in the oldest view at or above its mark. A pin that held a segment from above its mark would lose it.
- **That a correct holder shows `no_predecessor`.** It repeats a commit and never replaces one, so only a liar's stale votes do.
- **That six changed snapshots in 100,000 seeds were the engine's.** Two inspections that ran side by side had read different blocks.
- **That a restored manager's stall in one seed of 200,000 was the engine's.** The members had got later records and refused its proposal. The real manager then takes their record, and the simulator's did not.
- **That reordering the work within a node would find something.** Slow reads, syncs and jobs, and several inputs in one turn, found nothing in 60,000 seeds.

## What has no mutant

A closer has no way to read before its commit, so the model's `ReadsBeforeCommit` has no line to stand on. `trusts_proposal` is in the simulator's manager, since each manager has that loop for itself. Clones and stamps are not sole mode's.
