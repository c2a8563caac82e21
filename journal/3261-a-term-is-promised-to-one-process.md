# A term is promised to one process

## The problem

[Two managers that draw one term fork a volume](3241-two-managers-of-one-millisecond-fork-a-volume.md). The argument of Paxos needs one proposer for each term, and only the clocks saw to that.

## The rule

A request for a promise names the process that asks, by 128 random bits. A member promises a term to one process, and stores which. Two sets of q members share a correct one, as do two of 4f. So only one manager can check a log in a term, and none proposes before it has.

Three more cases needed an answer.

- **The loser must not wait for good,** nor both if the members are split. A member that is asked by a second process gives the term up, and promises the next. Its reports name that, and a manager that hears so from f+1 members already recovers in a higher term.
  So the manager has no new rule, and liars can start no recovery that they could not before.
- **The winner makes a new log,** whose members it never asks. The loser follows the records there. So a log promises nobody the term that has made it. Our first wording excepted the process that has the member's promise, but the loser may have got that for another volume.
- **A third manager takes a higher term.** A member remembers only the last process, and used to answer lower terms. Both twins could then have q answers. So it now refuses to answer a term below its promise.
  That costs something. A manager whose clock is behind waits, if up to f members have promised more without having the term's trace, and too many others are down. It goes on when they return, or when it is restarted with a right clock.

## The options

| option | why not |
|---|---|
| A member refuses a second proposal of one revision and term | Two sets of 2f+1 need not meet. |
| Random bits in the term | Two are left. |
| The process is kept only in memory | A member that restarts would promise the term again (`forgets_promisee`). If it gave the term up instead, a restart of f+1 servers could start a recovery, which takes an admin to end. |
| The process goes into the row of the standing | That row would need a migration. A second row needs none: a disk without it has promised its term to nobody yet. |
| The manager counts refusals, and takes a new term | The reports do that already. |

## Tests

Three stories, with the mutants `promises_term_twice`, `forgets_promisee` and `promises_twins_log`. The case of the third manager has only a test of the member.

The refusal of lower terms hid `new_log_takes_any_term`, since the overtaken manager of its story no longer learned of the new log. In that story one member now misses the second manager's request, and shows the way.

## What remains

Twins count the numbers of new volumes and attachments from the same place, and name the same barriers, until the reports stop them. Twins that ask no server in common are not stopped. [Groups' records](3300-a-groups-members-decide-its-records.md) have since come under the same promise, which [had a flaw](3301-a-managers-late-request-ends-its-own-term.md).
