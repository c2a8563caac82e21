# 0153. H13: a move that only evened out the load stopped a group that had m good servers

**How it showed.** A server was added, and the manager replaced a healthy member. Before the joining member had heard m peers, two other members stopped answering: both lost their power, or one died
beside a silent liar. Three members voted, and the group served nothing, although four correct servers were up with all its data. `dead_servers_are_replaced_beside_a_liar` met this in about 3% of busy runs.

**Cause.** There were two.

1. The source lost its vote at once, and the joining member could get one only from m peers.
2. If no other server was spare, only the source could take the dead member's shard. That needed a handover and a sync check, for which too few members were left. Without the move, the new server would have been that spare.

**Fix.**

1. A source that had caught up *stands in* for one of its successor's m peers (`stand_in.rs`). The successor then votes in its place.
2. On the manager's request, the successor compares itself with the source, extent by extent (`succession.rs`). If it holds every version that the source holds, or has committed a higher one, the source may take another shard.

Both apply to drains as well.

**What was not taken.**

- To undo the move. The source would come back as a joining member, and need m peers itself. Nor can the manager know that the joining member has given no tag.
- To have the members answer a roll call first, or to let a new server settle. That only steers round the failures that have begun already.
- To let the source stand in for any later successor, or for a later incarnation. Those may have acknowledged writes that the source has missed.
- To trust a successor's word in a move that began beside other sources. One liar could then be counted twice: as a source that claims to hold nothing, and as the next successor.

**Tests.** `two-down-no-reads.sh`, `move-strands-group.sh`, and the latter with `no-spares`, all of which fail without the fix. In the simulator, `stand_in::`, with three mutants. In the manager,
`a_source_that_its_successor_has_superseded_takes_the_shard_of_a_dead_member`.

**Only m − 1 peers record such a first start,** since the source forgets it. That is too few for f+1 correct ones to call a disk stale that has missed it, but no harm follows. A disk that has
missed a member's first start has served nothing in that shard. It is empty, or says itself that its member is joining, or is from an earlier time in the position, and is then stale by the group's record.
Nor is the number used twice: the m − 1 and any m peers share m − 2f ≥ f+1, and so do two sets of m that may include the source. One correct server is enough to prove an incarnation, and every
later start is recorded by m peers. `a_disk_from_before_a_start_that_a_source_stood_in_for_is_not_believed` plays it, and passed at once.

**What is left.** In these cases a group with 2f failed members is still worse off for a move, until one of them is back. No answer is wrong.

- The source or the joining member restarts or dies as well.
- One of the m − 1 peers has missed a Prepare, which stops its block without a move too. Or it has missed a Commit, and the group has further sources.
- The source holds an unfinished write that its successor lacks, or one of an older generation ([0320](0320-a-stand-in-hid-a-dead-write.md)). The joining member then stays a joining one, so the manager does not count it among the m from which it would rebuild.
- No server is spare, and the manager has learned of the move from the servers, in a recovery. Reads go on, and adding a server ends the wait.

Three of the `stand_in::a_read_ends_if_…` are expected to fail.

*For the restarts, no cure exists in a block with an unfinished write.* The restarted server and three peers are at version A, one of those has B pending, and two members are silent. In one run B was never revealed. In the other, the restarted server has acknowledged B together with the silent
two and a liar, and is now on an old copy. The servers that answer see the same. That is also why a group with 2f members down stops if another restarts, without any move.

The second run has f+1 faults, but an old disk must catch up before it answers. And the argument does not cover other blocks: B needs m+f tags, so a correct peer that answers holds it. A rule for blocks in which nothing is pending was not tried.

Both restarts stop a group with 2f members down even without a move, so the move does no harm there. No server need be faulty in any of these schedules, so all are within the bound.

For an unfinished write, the first fix did stand in, and that was N320. The successor could reconstruct its piece of that write, and then list it. That was not built: it would not help where fewer than m pieces can be reached.

**A missed Commit: fixed.** Without a move, the member that has missed it adopts the version from the other three. With one, only two of those were members. So a joining member now counts a source that stands in among the 3f whose word
makes it adopt a version. It does so only in a block on which it has never caught up, and only if that is the group's one source and is not dormant.

The argument for a close needs 2f correct *positions* behind each adoption, since another joining member K overlooks up to 2f − 1 ([0116](0116-a-late-adoption-escapes-a-close.md)). Say that K has caught up below B.

- If K did so before this move, the source was a member, and K has heard it or overlooked it like any other.
- If K did so later, this member was still behind on the block, and its listing said nothing. So its position is one of those that K has overlooked.

Either way the source's report is for a position that was counted already, and this member has no report of its own. So at most 2f − 1 correct reports and f false ones are for B, which is too few. Afterwards the position has B, as it had before the move.
Nor can a version spread that no correct server has committed with m+f tags, since 2f of the reports are true. A dormant source does not count, because a close may have left it out.

`a_read_ends_if_a_peer_has_missed_a_commit` then passed, but waits again since adoption takes 3f+1 reports in a move ([N1360](1335-a-drop-that-the-members-have-not-heard-of.md#cost)). At 4+2 the source's report is now needed even if nobody has missed a Commit. The mutant is `stand_in_seconds_nothing`. `seconded_by_a_source::no_mixture_lets_a_write_escape_a_close` attacks the rule at both codes.

**Under the next manager.** At first only the process that began a move knew that the group had had no source then. The database now keeps that epoch with the group, which changes its format. It is a fact about one epoch, and no
two histories share an epoch, so an old copy cannot make it false. `a_superseded_source_takes_a_shard_under_the_next_manager_too` was expected to fail, and passes.

**Cost.** A listing has the pending versions of a source, and a member's status has one more flag. A sync check during a move makes the joining member and its source list their shard once more, under the rebuild
throttle. Nothing was timed.

**A check that changed.** The manager's test world let a source take a shard only after a sync check of all that stay. It now also allows that for a group's only source, if its successor is a server that the test
has told to say that it has superseded the source. No older test tells one to.
