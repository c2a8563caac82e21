# 0141. H1: after a crash beside f dead or lying servers, blocks could not be read

**How it showed.** Everything was killed under heavy writing, and f servers stayed dead. Blocks were then unreadable after 5 of 26 crashes, with default settings
and a quorum up. A lying client could bring the same wait on by using an odd timestamp, and a liar could keep such a block from being overwritten. A joining member whose budget
was used up never caught up (seed 942083805).

**The cause.** A quick write that had reached m−1 servers could be neither decoded nor refuted, because a member that had restarted could not tell whether it had once stored it.

**The fix.** Quick writes are [gone](0101-a-quick-write-was-destroyed.md), where the cost and the failed attempts are too. A close now reads only committed versions.

**The tests.**

- `a_block_is_read_after_a_power_cut_that_f_servers_do_not_survive` plays the cut at 4+2 and 8+4, for every number of members that the write has reached.
- `odd_timestamp::` and `locked_rewrite::` are the two liars. Both fail at `70b0f0b`.
- `a_joiner_catches_up_though_the_volumes_budget_is_used_up` is the schedule of seed 942083805. The seeds now draw other schedules, so that number proves nothing.
- `with_default_settings_a_whole_group_comes_back_by_itself_with_two_members_dead_at_8_plus_4` plays eight cuts on real processes.

**Tests that changed.** `a_whole_group_comes_back_by_itself_*` had switched quick writes off, and had two twins that were given a spare server after 10 s. They now run with default settings and
no spare, and the twins are deleted. The audit's `lies_amid_crashes` no longer makes the liars honest to let a read end.
