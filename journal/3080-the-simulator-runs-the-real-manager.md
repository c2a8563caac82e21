# The simulator runs the real manager

## The problem

There were two half simulators. `lab/sim` had the liars, the weather and the history checker, and a stand-in of 584 lines for the manager.
The tests `decisions` had the real manager, but messages that take no time, and no history checker. A review by a model found that most
recent bugs lay where neither reached.

The stand-in shared its author's beliefs. No restore took back its groups, its attachments or its wishes. It made no notices, took no claims, and sent every
group's record to every server.

## The options

A story must leave nothing to chance, and the real manager places logs, sets quotas and sends its steward by itself.

1. **Keep the stand-in for stories, and run the real manager in seeds.** Every change of the manager would still be written twice, and the mutants would
   still be caught by a manager that nobody ships. Not built.
2. **Steer the real manager only from outside,** by disk sizes, drains and its clock. That needs no line in the product. But a story could not say "the log is on
   servers 6 to 11" or "the quota is 135 parts", so most of 271 tests would have to be written again. Not built.
3. **Let a run fix the choices on which no promise rests,** and keep every rule the manager's own. `Overrides` fixes groups, logs and quotas, and can make
   the manager passive. An `Intervention` has it take one of its own steps now. This costs about twenty lines in the manager's rules.

The third was built. So that the overrides hide nothing, half of the random seeds let reports and watches run by themselves, and half of those leave logs,
quotas and moves to the manager too.

## What came of it

At the first run, 216 of 221 stories and 48 of 50 tests of a volume passed unchanged. Of the seven others, six had the stand-in do what the manager refuses,
such as admitting six blank disks at once, and one showed a flaw in the new plumbing.

Passing said little, though: **21 of the 179 mutants that stories must catch got away.** The reasons:

| reason | mutants | mend |
|---|---|---|
| An admin's change follows a notice, and a recovery makes one. Two notices of one revision are the same record, so no fork showed. | `no_promise`, `relearns_from_group`, `new_log_takes_any_term`, `trusts_proposal`, `lowest_proposal` | The stories hold up the record after the notice, or a commit. |
| A takeover now has three records, so its fence reaches the log earlier and generations differ. | `trusts_closer_to_fence`, `admit_late_acks`, `puts_any_generation`, `future_pointers` | The stories cut servers off earlier, or count anew. |
| The manager has the rule a second time, or only elsewhere. | `late_open`, `resets_unfenced`, `detaches_without_close` | The hook breaks both, or has moved. |
| The manager also wants the joiner to be whole before it dismisses the former member. | `few_reports`, `stale_reports`, `former_signs_on` | A new story, with a joiner that lies; a rebuild that is held up. |
| The steward deposes a holder that is stuck, and so ends the stall. | `keeps_ballot_across_pins`, `borrows_only_its_own` | The stories demand progress sooner. A run without liars or dead holders now gets less time than a holder's grace. |
| The story rested on what only the stand-in did. | `seats_from_backup`, `discards_unadmitted` | New courses that a cluster can take. |
| The story failed anyway. | `partial_units`, `uncut_trims` | The plumbing. |

All 179 are caught again. The first 21,500 fresh seeds then failed 15 times. Four of those were [two ways to lose a write](3081-a-restored-managers-old-group-loses-writes.md).
One stall, after two restores during moves, went with those mends and was not traced. The rest were the simulator's own:

- It repeated a petition to a manager that had started since. No connection does that.
- Two managers that ran at once began their terms in the same millisecond, and signed two records under one revision. That is a true limit, which
  [SAFETY](../docs/SAFETY.md) now states. The simulator keeps its managers' terms apart.
- It expected a parent to stay deleted, though a restore may undo a deletion that no record has.
- It expected the servers to follow a group's record that was lost before anybody had heard of it, and a parent to drop a snapshot that it had been rolled back to.
- It did not give the manager the time to replace a joiner that lies.

## Wrong guesses

I expected to rewrite many stories, and to keep both managers side by side for a while. Neither was needed. I also expected heartbeats every 10 ms to be
too dear for seeds. On a busy machine the 5,200 seeds of CI took 119 s of CPU with the stand-in, and 157 s with the real manager, one run each.
