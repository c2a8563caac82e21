# 0162. H22: reads hung with 2f servers down

**How it showed.** On real processes (`two_f` of `lab/promises/strict.py`). With 2f servers down, some recently written blocks hung, and after
a restart of the gateway all did.

**Fixed: a gateway that restarts.** Its close needs m+f members, and no read began before the lists were in. But a single block can be shown
to be settled with only m. If m members have stored the new fence, and report the version that was read with nothing pending, then a dead
write has at most the other 2f and f liars as its holders, which is fewer than m. So if the lists take more than 200 ms, a holder makes such
*early reads*. Each source takes one more member, at 4+2. Writes, trims and block status still wait for the lists.

**Fixed: a member that has missed only the Commit.** It could adopt the version from its three peers, but a resync did nothing without m
listings. Now it adopts a version that it has pending as soon as 3f peers report it. It looks when the version is 15 s old.

**What cannot be fixed.** Each has a story in `only_m_members` that is expected to fail.

| the block | why no rule can read it | story |
|---|---|---|
| One of the m members has missed its last write. | A write must end with m+f members. If the 2f that die are among those, m−f pieces are left, and they do not determine the block. | `a_write_that_one_of_the_m_members_has_missed_is_read` |
| One member has committed a write that the others have pending. | The old version has m−1 pieces left. To the reader, the committer may be a liar, and the dead members may lack the new version. If that were returned, the liar could withhold its piece, and no later read could return it, though all correct servers are back. | `a_write_that_only_one_of_the_m_members_has_committed_is_read` |
| It has an unfinished write, and the holder is new. | The dead members may have committed that write, so the old value cannot be returned without a rewrite above it, which needs m+f members. Without the secret the new value cannot be returned either. | `a_new_holder_reads_a_block_with_an_unfinished_write_beside_2f_dead_members` |

**Not tried.** A new holder also waits if the group has f or more sources that are not made up for by further members, even dormant ones.
Readers and sharers that a new generation has fenced wait for the whole close, and a server that restarts needs m peers.

**Tests.** `a_new_holder_reads_beside_2f_dead_members`, `a_member_that_has_missed_only_the_commit_catches_up_from_3f_peers`, and
`lab/reproducers/restart_beside_2f_dead.py`. The mutants are `early_read_ignores_pending`, `early_read_ignores_sources` and
`adoption_needs_m_listings`.

**Changed tests.** `a_close_hears_m_plus_f_members` and `two_lists_from_different_incarnations_count_as_one` showed that the lists were not in
by a read that waited. Such a read now ends. They use a write instead, and also assert directly that the generation is not closed. The end-to-end
test `a_new_holder_answers_nothing_until_the_old_one_is_fenced` asserted that a read waits beside m servers, which is this bug. It now
asserts that the read waits beside m−1, that block status waits beside m, and as before that the old holder is refused. The liar
of the takeover stories now answers Authorize, so that it can take part in an early read.

**Cost.** An early read takes three rounds, and a volume has at most eight at a time on each thread. One that cannot be confirmed holds its
place for 3 s before it is tried again. No format changes, and nothing was timed.
