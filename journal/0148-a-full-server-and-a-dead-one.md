# 0148. H8: one full server and one dead one

**How it showed.** `lab/promises/strict.py --only full_and_dead`: a group has written past a full server, and another dies. Overwrites
of those blocks hang. After the gateway has restarted, reads of them hang too.

**The cause.** A write needs m+f tags, and only m members are both up and able to store the block. The overwrites stayed pending at
those m, so the next close had to rewrite their blocks before they could be read, and could not.

**The fix, for the reads.** Every response says whether its server is full. While more than f members are full or down, a Prepare goes
to those alone, and to the others only when it can succeed (`client/full_members.rs`). So a write that has to wait leaves nothing
to rewrite. The script's check of the reads (P36) failed before, and holds now.

**What is left, and why.** The overwrites still wait until the dead server is back or replaced, or the full one has room.

- A group must write past a member that says that it is full, since f liars could otherwise refuse every new block. So there is no
  bound on the data that a full member lacks, and no reserve could hold its overwrites.
- A write that only m members hold is lost to one liar among them. So it cannot be acknowledged.

No member can do better while it holds only its own fragment. In one run the full member tells the truth, the silent one is dead, and the other m are correct. In another the silent one is only slow and never
gets the write, and one of the m lies and keeps nothing. The writer sees the same in both. If it acknowledges in the first, it does in the second, where m-1 fragments exist. A cure would have the m members store
the missing fragments too, so that any m-f of them suffice. That is another layout of the data, and was not tried.

A write that is in flight when the server dies, or that is sent while the client takes a silent server to be up, is still left pending.
Its block cannot be read after a takeover, for as long as that lasts. Letting a close use the reserve was not tried: a member cannot tell
a close's rewrite from another overwrite, and a window of writes is larger than a small disk's reserve. [0250](0250-refused-writes-use-up-a-full-store.md) has what else was considered.

**The tests.** `a_write_beside_a_full_member_and_a_dead_one_leaves_nothing_to_collect`, which catches the mutant
`asks_all_beside_full_members`. `a_block_that_was_written_past_a_full_member_is_overwritten_beside_a_dead_one` and
`a_block_is_read_whose_write_was_in_flight_as_a_member_died_beside_a_full_one` are expected to fail.

**The cost.** Each response has one more byte. An overwrite takes one more round while more than f members are full or down, and at
least one is full. Before, that was so only for a minute after a refusal.
