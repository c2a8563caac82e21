# 2620: A liar hides a dead sharer's entry from block status and large reads

**Found by** a reading of the fix of [2302](2302-a-dead-sharers-write-lands-on-a-later-acknowledged-one.md), by a model, and then shown in the simulator.

**How it showed.** A host died with its entry at three members. One answered the survivor late, and one lied. The survivor was told of a hole, or read zeros, and a later read returned the dead host's data.

**Cause.** A reader believed a single member only if that enclosed the entry with its writer's signature. An answer to a block status encloses no writes, and any other answer has a budget.

**Fix.** Any entry that can count is named by f of q answers, and by f+1 of q+1. So a reader that sees a higher name with no signature waits a moment for one more answer, and without that takes the name as its candidate.
A block status then says that the sectors have data, since a liar could otherwise make it descend below millions of inventions. Entries of older logs no longer pass as signed.

| other option | why not |
|---|---|
| Enclose every signature | It changes the protocol, and doubles the largest answer. |
| Always take the highest name | One liar would make every read take three rounds, and have every log closed. |

**Cost.** A liar and a member that is over 5 ms late can together cost a read one close, and make a block status call holes data. With no manager the reader gives that up after three seconds, as in 2302.

**Tests.** `a_hole_that_the_survivor_of_a_dead_sharer_is_told_of_stays`, and `what_a_survivor_reads_behind_more_entries_than_an_answer_encloses_stays` with the mutant `needs_enclosure`.
