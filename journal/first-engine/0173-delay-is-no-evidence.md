# 0173. T3: correct servers were accused of lies, for being late or cut off

## How it showed

Correct servers were listed for a day with the evidence `likely`: after a partition, with a full disk, or after a mere
restart. The last made `false_lists_hold_up_no_takeover_and_false_reports_depose_no_holder` fail in 1 of 86 busy runs.

## The cause, and the fix

Four rules took delay or silence for evidence. Each now needs something that the suspect or its peers have *said*.

| kind | the old rule | the new rule |
|---|---|---|
| `forgot` | outvoted with a lower version in 16 reads, unless this very client had failed to reach it | reports a lower version than one that it had acknowledged to this client before the read began |
| `invented`, by a reader | outvoted with a higher version in 16 reads, as when writes overtake a delayed read | a read that began after the report finds m members below that version, with nothing pending |
| `invented`, by a member | a commit repair timed out with fewer than f+1 tags | the same, and m members have answered a Fetch by saying that they lack the version |
| `flooding` | a link stalled with 1 MiB queued: `likely` | the same, with the evidence `slow`. A paused or cut-off peer looks just like one that never reads |

A server that keeps being outvoted is still named, under the new kind `outvoted` with the evidence `slow`. So a liar whose
responses are used is named even to a client that never writes (P32).

Sharing the excuse among a gateway's workers was not tried: it would not cover another host's writes.

## The tests

- The stories `accusations::`. With the mutants `outvoted_means_lied` and `silence_denies`, which are the old rules, they fail.
- `lab/reproducers/false_flooding.py`, which fails with the old binaries.
- Every simulated run now fails if a server that never lied is accused of `forgot` or `invented`.
- `every_lie_of_one_server_in_six_is_survived_and_named` is unchanged, and still demands `forgot` of the stale liars.

Two checks were changed.

- `a_server_is_not_blamed_for_a_write_that_it_refused_or_had_no_link_for` demanded `forgot` of a correct server whose
  messages were lost. It now demands `outvoted` in that one case, and `forgot` in none.
- The audit's `charges` left out the kinds `silent` and `slow`. It now leaves out all evidence of the weight `slow`, which adds
  `outvoted` and `flooding`.

## The cost

- A client keeps up to 4,096 acknowledgements and 4,096 doubtful reports, about 1 MiB in all.
- A commit repair that finds no vouchers sends one Fetch to each member.
- A stale liar that no writer reads back from, and a client that never reads its responses, are listed for ten minutes and not
  for a day, and raise no `StoneworkSuspect`.
- The control protocol has one more kind of misbehaviour.
