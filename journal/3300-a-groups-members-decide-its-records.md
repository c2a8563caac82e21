# A group's members decide its records

## The problem

[A restored manager replaced a member a second time, and a write was lost](3240-a-restored-manager-replaces-a-member-twice-and-loses-a-write.md). [3260](3260-how-groups-records-could-be-kept-from-forking.md) has the cures that fail, and the outline of this one.

## The rule

Each record of a group but the first is decided by Paxos among the members of the record before it. The manager asks m of them for a promise, proposes the record of the highest term that it has seen or else its own, and signs once m have stored that. Questions and answers are *ballots*, and go with the heartbeats.

- **The promise is the one that logs use:** [one term and one process](3261-a-term-is-promised-to-one-process.md) for the whole server. So twins and slow clocks need no new rule. The process's id has moved from the steward to the state machine, which both now ask with.
- **Every record takes both rounds,** and not only one that changes a seat, as 3260 had it. A restored manager's new address leaps in revision, and would outrank a lost replacement.
- **Both rounds end on the old test of vouching,** applied to the members that have answered. That keeps what was learned about blank disks and empty groups, with no second rule beside it.
- **The manager stores nothing.** Members show an open proposal in every report, and any manager that sees one finishes it.

## The options

| option | why not |
|---|---|
| The signed record in two steps, of which the first only names the change | The first step needs a term, and a higher term must be able to withdraw it. That is a proposal, in a type that clients act on, and it changes the bytes of a stored record. |
| The steward carries the rounds, as for volumes | Each of its requests names a volume, and a group may have none. |
| One promise for the term, asked with every heartbeat | It saves a round for each record. But every report must then prove that it lists all proposals, and all servers refuse a slow clock, whether or not anything is to change. |
| A promise for each group, ordered by term and process | Twins would be ordered and not stopped, so the loser would wait for good if the winner died. |
| The manager stores its open changes | It would still have to finish those of a lost manager, from the members. That one way serves a restart too. |
| Finish a found proposal only when another change is wanted | It may lie for months, and then undo what has happened since. A lost narrowing is the worst case (`finds_only_when_asking`). |

## What the wait brought with it

The planner used to sign as it decided. Now there is time in between.

- **The joiner's room** could be promised twice. So the quotas and the planner count a joiner from the decision on, and the server counts as named.
- **A narrowing** is right only while no volume has the wide code. So a group with such a proposal gets no volume. If one turns up under a volume that is known to be alive, too few can have stored it, and the manager passes over it. It then signs an unchanged record, or a liar could show that proposal for ever.
- **A found proposal's joiner** may be unknown, or removed since. It is registered again, as given up in the second case, and the planner undoes the move.
- **`status` could say ok between two moves** of one group. So a record is signed only just before a plan, which begins the next move, and a decided move counts as one.
- One plan could give up a joiner and name the next at once. That now takes two plans, through the memory of stalled joiners, which was there already.

## The checks

A model of three managers, nine servers and one liar, with lost, repeated and misdirected messages, crashes and restores, signed 165,443 records in 100,000 random runs with no fork. Each of its 11 mutants forked, the rarest in run 28,726: a member that keeps its first proposal.

The simulator's judge now convicts two records of a group that cannot be of one history, whether or not a write is lost. Its liars hide proposals, and a third of its scripted replacements are left halfway. Thirteen mutants have a story each.

A new kind of seed races restored and twin managers for the seats, beside liars, lost ballots and power cuts. 44,000 of them found nothing. The first 2,000 catch 6 of the 10 mutants of the ballots themselves, the rarest once. They miss `few_vouchers`, `ballots_unsynced`, `lowest_group_proposal` and `counts_others_ballots`.

**Wrong guesses.**

- We expected a mutant for a member that hides its newer record. None can be caught: that member does not store a proposal for an older record, so the second round never ends.
- We hoped to delete the freezing of groups. It must stay. A back-up may name members that have long left and have blank disks, and those would promise and store anything.
- The two rounds hid `former_signs_on`, since its story's last heartbeats no longer delivered the dismissal. A story's heartbeats now go on until the record has arrived.

## What it costs

A record takes four more messages between each member and the manager, and up to two syncs at the member. A move has two records. No guest waits for them, unless its group has lost its quorum, and then they follow the grace period.
Draining one of eight servers, with seven moves and 32 MiB in memory, took 255 to 263 ms where it had taken 184 to 206, in three alternate runs on a busy machine. In a fleet each round waits for up to one more report, which we have not measured.
A member with a hung disk no longer counts among the m.

## What remains

- A disk that has lost a proposal counts among the f until that record is signed. It is not told from one that never had it.
- Twins draw the same id for a new group, whose first record has no ballots.
- A record that an earlier release has signed has no proposal. The leap of revisions after a restore stays for those.
