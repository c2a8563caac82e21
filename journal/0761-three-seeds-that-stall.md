# 0761. N761 to N763: three seeds that stall

**How they showed.** Among 156,000 fresh seeds over all codes at `e132dd3`. All are at 4+2, and in none was an answer wrong.

- **N761,** seed 1000112392. A server lies, a joiner is replaced by another, and that one and a member then get new keys and restart. Both refuse reads for good, so the holder's calls never end.
- **N762,** seed 2000111274, in which members change their keys. One member stays `CatchingUp`.
- **N763,** seed 3000112513, in which the liars repeat one refusal. A call never ends.

**All are open.** The causes are not known, and no fix has been tried. The first two may be cases of [L20's wait](0120-a-joiner-and-an-old-disk.md).

**Tests.** `calls_end_in_seed_1000112392`, `the_group_heals_in_seed_2000111274` and `calls_end_in_seed_3000112513` are expected to fail. They replay the seeds at the present protocol, and should become stories.
