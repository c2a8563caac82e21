# 0158. H18: a lying sharer used up a block's timestamps

**How it showed.** After one committed write at the largest timestamp, the other sharers' writes to that block waited for a new
generation, and so hung while no manager ran. The same request let any sharer pause all the others once a second.

**Cause.** Members accepted any timestamp.

**Fix.** Timestamps up to 2^63 are free, and a client's counter stays below that whatever its clock says. A member accepts a higher one
if it is at most 1,024 above one of its versions in the run, or if f+1 members' tags endorse it. Each accepted Prepare thus raises the
highest timestamp among the correct members by at most one step. The manager heeds only a holder's request for a new generation.

**Why endorsements.** Since [0108](0108-a-dead-sharers-write.md), pending ranks count for the floor. A liar can climb at two members
without committing, and the floor is then out of the others' reach. A resync would not help them, since it moves only committed versions.
With the reports of all correct members, f+1 correct ones have reached the floor, and their tags carry the others along. With fewer
reports, a lying server can second a single correct one. So the refusal carries a report too, and a sharer follows a floor that falls. It
also climbs without waiting for m+f tags on an attempt that is too low.

**Tests.** `the_largest_timestamp_stops_nobody` and `nor_do_the_largest_steps_behind_the_back_of_one_member` failed before the fix. Three
more stories in `used_up_timestamps` show the interplay with pending ranks, each with its mutant.

**Changed tests.**

- `the_largest_timestamp_holds_other_sharers_up_only_until_the_next_generation` asserted the bug. `the_largest_timestamp_stops_nobody`
  replaces it.
- The manager's `a_sharer_that_has_run_out_of_timestamps_gets_one_new_generation` is turned round, as
  `no_sharer_or_reader_can_ask_for_a_new_generation`.
- The lie `largest-stamp` now counts a tag for the largest timestamp as a breach, and then takes the largest steps that are allowed.
- The lie `never-commit` asked for its close as a sharer. It now has another sharer attached and detached, which causes the same close.
- The simulator's lying writer takes such steps too, beside its old choices. That changes what the seeds draw.
- The seeds no longer have to reach the mark `Exhausted`. Sharers reached it, which was this bug. For holders, stories assert it.
- Torture no longer excuses a stall after `largest-stamp`.

**Cost.** The format changes: a Prepare has a list of endorsements, which is 4 bytes when empty, and there is a new refusal. In a block
that a liar has pushed above 2^63, every write takes a second attempt until the generation ends, and one that needs endorsements also
waits for a retransmission. Nothing was timed.
