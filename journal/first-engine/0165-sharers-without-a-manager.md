# 0165. H25: sharers hang if the manager dies just after a fence has moved

**How it showed.** One of two sharers is detached, and the manager dies before its steward has closed the new generation. The other sharer's calls waited until a manager was back, although every server was up.

**Cause.** A fence ended the grants of all sharers. The new grants must wait for the close, and both the closer and the signer of grants are in the manager.

**Fix.** The fence itself spares the grants of those that stay, so whoever is refused by it also has the right to go on. [0157](0157-a-collection-stops-reads.md) has the reads.

- **A write** goes on in the generation of the sparing record, which the client takes from the refusal. It needs no close. It outranks all older versions, and also the steward's rewrite of that generation, whose timestamp is zero. Among
  themselves such writes are those of any sharers. The next generation fences them, and its close settles them. No holder ever has that generation.
- **A write that the fence has caught between its rounds** may be undone by the steward. Members carry out its Commit, so that it does not stay pending, but do not acknowledge it. The sharer then reads the block by an early read. What that
  returns can no longer change, so the origin tells, as after a close, whether to write again.
- A write that the quotas of [f+1 members](0621-a-liars-plea-of-quota.md) have refused still waits for the close, since only that frees a quota.

**Tests.** `sharer_without_manager.py` was expected to fail, and now passes. It also writes now. The stories are in `spared_grants::`, and the mutant is `spared_commits_are_acknowledged`.

**Changed checks.** The simulator fails a write that is acknowledged though it began after its host was fenced. It now excepts a grant that the fence, or a later record, spares. And the lying client's write in a later
generation than its grant's now explains a read, if a record of that generation spares the grant. That client aims at such generations.

**A bug on the way.** A member that lacked the sparing record accused the sharer of writing beyond its grant. It now asks for the record (`a_member_that_lacks_the_sparing_record_does_not_accuse_the_sharer`).

**Cost.** As in 0157. A lying sharer that stays attached can write during a close, and not only after it.

**What is left: a block that the detached host was writing.** `a_block_with_a_detached_sharers_unfinished_write_is_read_without_the_manager` is expected to fail. Any sharer can still overwrite that block, and it then reads.

For a client that may not write, no cure exists. Let B be pending at every member, over A. In one run its writer died before it sent a Commit, and so nobody has the secret. In another its Commits are on their way, to members that the fence has yet to reach, or to
a liar that passes them on. The reader and the correct members see the same in both. In the first the read may not return B, which may be an abandoned attempt. So if it ends, it returns A. In the second, B then appears over A after the detach, which is what a
close is there to prevent. Only a commit removes B, and this client can prepare none.

A sharer could rewrite the block. But two sharers may read A and B, and must agree on which stays. That is consensus among clients that may die or lie, which no deterministic rule solves without a bound on delays. The manager is the leader that solves it here.
An election among the sharers was not tried.

These also wait, and could be cured:

- block status and every trim, which begins with a search (`a_spared_sharer_trims_without_the_manager`);
- an interrupted write whose Commits are all lost, or whose block the dead steward had claimed (`an_interrupted_write_ends_beside_a_dead_stewards_claim`);
- a read of a block that changes before every check (`a_spared_reader_reads_a_block_that_is_written_all_the_time`);
- the readers that 0157 names.

The three tests are expected to fail.

With several managers each wait ends when another takes the lead, after about 5 s.
