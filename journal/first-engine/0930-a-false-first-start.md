# 0930. N930: a former liar's false first start lost an acknowledged write

**How it showed.** In a story at 4+2. Server 6 lies from the moment that it joins. It tells only server 3 of a first start, and gives a lying writer a tag for a version B that it does not hold. It then restarts and is correct, but its link to
server 3 is down. No other peer has a start on record, so it takes its first incarnation, and every member is soon in sync. A is written and acknowledged, without the slow server 5. B is prepared at servers 1 to 4, and server 3 commits it on
their tags and the false one. Server 1 then loses its disk, which leaves three pieces of each version. No two servers are ever faulty together.

**Cause.** The cure for [unconfirmed starts](0200-unconfirmed-beside-a-dead-peer.md), which let a first start do without some peers' confirmations. A server cannot know that a start is its first.

**Fix.** That cure is undone. Every peer confirms every start, and server 3's response then makes server 6 take a later incarnation.

**Test.** `a_former_liars_false_first_start_does_not_add_to_the_next_fault` failed before the fix. It plays both codes.

**Cost.** A replacement beside a dead member shows as `unconfirmed` again, until that member is back or has been replaced. That breaks P27. `IncarnationRecorded` loses the flag that it had gained within this version of the wire.

**Changed tests.** `cleared_starts::` and its three mutants went with the rule. `lab/reproducers/dead_sources.py` again waits until each new server is `unconfirmed`.

**Considered, and not built.**

- A member could count a peer's tags only once m − 1 others have passed on that very start. A liar can name any incarnation, so that would apply to all starts, and stop writes while servers cannot reach each other.
- Only a process that has been running since before the move was signed could be let off. It would have to learn that from the manager, also from one that is restored from an old copy.
