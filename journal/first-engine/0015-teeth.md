# Does the simulator have teeth?

**Problem.** A million clean seeds mean nothing if a broken protocol would pass them too. The first model showed that each
of 17 rules was needed by removing it. The same had to be done to the code that ships, without leaving a switch in it.

| option | why not, or why |
|---|---|
| cargo features or flags in the protocol | not built: the product would hold code that is wrong on purpose |
| a patch and a build for each mutant | not built: the one cold build took about 45 s, and there are 40 |
| a tool that mutates every operator | not built: most of its mutants break the first write, and say nothing of the rules |
| one copy of the tree, each marked expression wrapped in `if mutant { … } else { … }` | chosen. A unit test fails when an edit no longer matches |

**Random storms were not enough.** They caught 16 of the 17 within 10,000 seeds, but some barely, and `no_catch_up` first by a
stall and not by a wrong answer. These rules need five or six things in a row: an answer, then a lost disk, then a catch-up
that hears the wrong members, then a reader that does too. So about a fifth of the runs now begin with an *ambush*, which
holds chosen messages back and draws the parts and the variant. It asserts nothing; the usual checks judge it.

| seeds that catch it | storms alone | with ambushes |
|---|---|---|
| `small_floor` | 1 of 10,000 | 19 of 3,000 |
| `no_catch_up` | 2 of 10,000 | 18 of 4,000 |
| `answers_outlive_disks` | 0 of 10,000 | 13 of 3,000 |
| `start_number_from_own_disk` | 0 of 10,000 | 12 of 3,000 |
| `sweep_leaves_no_mark` | 0 of 10,000 | 29 of 3,000 |
| `probe_ignores_flags` | 0 of 10,000 | 11 of 4,000 |
| `no_relearned_flags` | 0 of 10,000 | 24 of 4,000 |
| `no_relearned_fences` | 0 of 10,000 | 40 of 4,000 |

Two ambushes were toothless at first, and only the mutants showed it: one held back the very acknowledgements that it was
about, and one let the last holders sweep the version that was to surface. The ambushes then found a real bug (a member that
was whole before its sync), which 50,000 storms had not.

**Where it stands.** All 17 are caught, and 23 more for durability, sweeps, the disk layer, old disks and membership. A rule
that is kept in several places is removed from all of them: the secret by readers and members, the m+f tags by finisher and
member, the m acknowledgements by writer and reader, the relearned fence from surveys and listings. Some are caught first by a
stall or a false accusation. Each has a recorded seed, and a search if that has gone stale; a catch counts only if the same
seed passes without the mutant. That last check found a real stall, at seed 91,717.

**Left out.** Two were written and dropped on an argument, without a run. Tags that ignore the epoch: a leaver's tag already
fails under its successor's key. An empty disk that reports: it takes f liars and two forgetful members to do harm, which
no run has. Three fixes that the seeds reach about once in 20,000 or less (whole before the sync, a newcomer that hides its
commits, a seconded stamp) are kept by their stories, since a stale seed would cost minutes.
