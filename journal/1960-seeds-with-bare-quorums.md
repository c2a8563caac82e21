# Seeds with bare quorums catch the mutants that only stories caught

## The problem

Stories catch every mutant (journal 1545), but a story finds only what its author has thought of. Seeds that pass say nothing about a rule whose absence they would not notice.

We took 88 mutants: those of the executable model, and the quorums that were added since. Each got the first 3,000 seeds of the range that suits it. **31 were not caught**, among them the fence check's quorum,
both quorums of a sharer's write-back, the quorum of tags, four clauses of replacement and six of admission.

## The options

| option | verdict |
|---|---|
| More seeds of the same kinds | Not tried beyond 3,000. In the model the rarest mutant takes 150,000 runs, and a seed of the real code costs about 12 ms. |
| More words in the scripts' notation | Not built. A script has one line of steps and holds for all hosts alike, and each new script changes what every existing odd seed plays. |
| A network that delivers to one server after another until the round ends | Not built. Closers and writers wait for seconds beyond their quorums, so its gaps would run into the timeouts. |
| A fourth range of seeds, whose servers stand in a line | Chosen. The liars are first. Rounds that store miss the back, and rounds that ask miss the front, by a number that is drawn from none to all. |

The range has 16 kinds of run, each for one hazard, such as "a holder goes on after it is deposed". One seed in eight uses 8+4. No kind refers to a mutant. But the kinds were generalised from the stories,
and their odds were tuned until the survivors were caught, so they show less about bugs of a kind that nobody has thought of.

## Results

Of 400 seeds of the one kind that suits it, so many catch each of the mutants that were hardest to reach:

| mutant | seeds | mutant | seeds |
|---|--:|---|--:|
| `admit_late_acks` | 6 | `admit_retired_logs` | 8 |
| `trusts_proposal` | 6 | `drops_past_notices` | 5 |
| `denies_superseded` | 6 | `counts_signers` | 6 |
| `few_tags` | 11 | `former_signs_on` | 9 |

So each needs about a thousand seeds of the range, and `cargo xtask seeds` plays 25,000. It demands that 90 mutants are caught. The new range has found no bug in the engine.

Seven of the model's mutants have no hook of the same name, and one is not the simulator's:

| in the model | here |
|---|---|
| `CollectsByOneBlock`, `ErasesStamps`, `AdmitPresentLogsOnly`, `SharersActAsHolders` | The nearest are `collects_by_one_sector`, `trusts_lost_stamps`, `admit_retired_logs` and `anybody_is_the_user`. |
| `SkipsFirstRound` | It has a hook now. |
| `ReadsBeforeCommit`, `CollectsUnheld` | There is no line to break. A closer has no way to read, and tags do not name the sectors of an entry that the member lacks. |
| `CloneWithoutPin` | The rule is in the manager's registry, so the manager's own seeded search must catch it, with its usual eight seeds. |

## Wrong guesses

- **That two wrong reads in the first 1,400 seeds were the engine's.** Sharers had joined before a lying holder's log was closed, and the judge had put their calls into the liar's era. That kind now waits for the close.
- **That more steps find more.** A write after the liar's entry healed what `few_tags` had lost, and a wait of three seconds let a deposed holder learn the truth from the manager.
- **That every seed ends soon.** With `holder_retries`, one seed of sole mode had not ended after eleven minutes. That mutant counts above as not caught. The new range catches it at once.
