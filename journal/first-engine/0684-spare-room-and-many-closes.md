# 0684. N684: with the spare room, many new holders wait for each other, and are fenced

This was the third stall of [H5](0145-one-bound-for-all-volumes.md), which the fixes of [N353](0353-trims-beyond-the-capacity.md) and [N430](0430-no-room-to-collect-the-last-writes.md) had made likely in one schedule.

**How it showed.** In `lab/reproducers/full_disks.py outage dies`, forty guests overwrite full disks of 256 MiB during an outage of two servers, and their gateway is then restarted. About 30 s later the manager fences a dozen holders for not settling their
unfinished writes, and their guests lose their connections. The bystander still reads and overwrites. On a busy machine:

| build | runs that failed |
|---|--:|
| `0551526` | 0 of 6 |
| `11ca41c` | 9 of 15 |
| `11ca41c`, with neither headroom nor room for trims | 0 of 3 |
| `11ca41c`, with no write yielding or taking turns | 3 of 3 |
| `11ca41c`, with the long writes of all volumes in one line | 2 of 3 |

**The cause,** inferred from that table and from the free space. With the headroom, the four servers spill about 6 MiB of overwrites before they refuse any, where they spilled 2.6 MiB. So more volumes need a close. All their rewrites compete for
an overdraft that has not grown, and take it at different members. Meanwhile about 15 MiB are free, most of which is kept for trims.

**The fix** is for the stall itself, by the steps that [the server's budget](0137-hoarders-and-the-servers-budget.md) has. A store sets a 24th of its capacity aside, from 2 to 6 MiB, and only ever [lends](../docs/STORE.md#loans) it.
An overwrite or trim that is refused for lack of room, and shows t tags, is stored if the loans then come to at most t steps. A step is that room divided by m+f-1, and at most 800 KiB. Four rules go with it.

- The loans of a generation that has ended are paid back only by its close. So they do not count, and the steps divide the room that they leave. So it is with the loans from before a restart.
- A client shows no tags while too few members are up for its write to end. It would only use the loans up, and its gateway may die before the outage is over.
- A sharer's new attempt shows a crowded member the tags of an earlier one, if those are more. Only its commit frees what that attempt holds.
- A write that has any tag no longer [yields](0680-a-write-held-the-room-and-yielded.md) to an older one.

**Why the wait ends.** Take the write w with the greatest (tags - 1) × step. At any correct member, the last pending write to have borrowed showed t tags, and has at least t+1 now. So the loans there are at most
(tags - 1) × step of w, and one more step holds w. The m+f correct members take it, it ends, and that pays its loans back. The argument is the same at f = 1 and f = 2, and across codes and groups.

**Why it is safe.** A member only stores a Prepare that has passed every other check, as it would with a larger disk. The client's rules only choose when to retransmit, and what to show beside a Prepare whose rank needs no endorsement. All pending
pieces together go no further than the overdraft, one request and the room that is set aside, whatever tags a liar claims and however often the server restarts.

**The tests.** `two_writes_that_each_reach_half_of_the_crowded_members_first_both_succeed` and `a_new_write_leaves_the_room_to_an_older_one_that_holds_some` were expected to fail, and pass.
`a_new_holder_closes_beside_members_that_its_predecessors_writes_have_crowded` is this schedule. `a_crowded_member_lends_room_to_an_overwrite_beside_a_dead_one` and `a_write_borrows_nothing_in_an_outage` are new too. The mutants are
`full_disks_lend_nothing`, `new_attempts_show_no_old_tags` and `writes_borrow_in_an_outage`. The stories' disks only count versions, so `tests/loans.rs` has the steps on the real store, at every code, and
`no_writers_stop_a_full_store_with_loans` has the search.

The three mutants are caught. Each test of `tests/loans.rs` that came with the fix fails when its part is taken out: the lending, the steps, the end of a generation, the count after a restart, the cover, or the end of a loan.

On a very busy machine `outage dies` passed 7 of 7 runs, three of them with the present sizes, and `outage lives` passed its one. `a51b7dc` failed 2 of 4 runs beside them.

**What failed first.** With a 16th of every disk set aside, `overwriting_a_nearly_full_cluster_slows_the_writer_and_never_fails` could no longer fill 85% of its 64 MiB. So where trims may
[lie beyond the capacity](0353-trims-beyond-the-capacity.md) anyway, the loans have their room.

**Tests that changed.** The stories' disks now lend. Seven stories of `crowded_disks.rs` show what a client does when members refuse, and now say that theirs have nothing to lend, which is the disk that they had. Each has a twin with loans.
The store's tests with a tiny journal or no spare room have no room for loans either.

**The cost.** A server holds up to 6 MiB less. No format changes.

**What is left.** The argument needs a step to hold a request, and the furthest write to be able to end.

- A write of 1 MiB needs a disk of 32 MiB at 4+2, and of 128 MiB at 16+4. The loans of dead generations raise that.
- A liar can claim tags and take all the loans, until it is fenced.
- A sharer that gives up attempt after attempt leaves a loan with each, and no fixed room holds them all.

A fence then ends the stall, as before.
