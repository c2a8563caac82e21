# A manager's late request ends its own term

**Found by** two of the simulator's first seeds, as soon as an unrelated change had moved their random numbers. No release has the bug.

**How it shows.** After a manager's start, one member refuses all its proposals. Beside one silent server a close then never ends. If it happens at f+1 members, the manager begins a recovery for no reason, which takes an admin to end.

**Cause.** [A log promises nobody the term that has made it](3261-a-term-is-promised-to-one-process.md), since only a twin would ask, and its members then give that term up. But a manager needs only q answers to its request for a promise. The last request may arrive after the manager has made a new log, and was then taken for a twin's.

**Fix.** A request names its sender's revision. If that is from before the log, the request does not ask that log, and the rule does not apply. The answer only shows the newer record, and counts for nothing. A twin that follows the record and asks again is refused as before.

We did not except the process that has the member's promise, for the reason that 3261 gives.

**Test.** `a_late_request_for_a_promise_does_not_cost_a_manager_the_member`, and the mutant `late_request_ends_term`.
