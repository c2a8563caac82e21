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

**No rule for the moment of the overwrite can cure it, in any layout.** Let f members have no room at all, and let the group write D bytes past them, until the others are full too. Each of those then has D/m, and a reserve r. Now f of
them fall silent, and the guest overwrites all D with random bytes. In one run the silent ones are dead and the m others are correct, so P35 demands that every overwrite is acknowledged. In the other the silent ones are only slow, and f of the m
lie and keep nothing. The writer and the m-f correct members see the same in both. So in the second run all the new data must be in those m-f members, which have (m-f)(D/m + r) bytes. That is less than D once D > m(m-f)r/f, which is 12 r at 4+2.

So a cure must act when the group writes past a member, and there are two ways.

- It refuses such a write. Then one liar that says "full" denies its groups every new block, which breaks P7.
- The other members set aside f/(m-f) more for each such block, which is a third more at 4+2, and keep a second fragment there while too few members are up. Reads, tags, closes and catching up all count one fragment for each member, and
  would each need a new argument. This is not shown to be impossible, and was not built.

A write that is in flight when the server dies, or that is sent while the client takes a silent server to be up, is still left pending.
Its block cannot be read after a takeover, for as long as that lasts. Letting a close use the reserve was not tried: a member cannot tell
a close's rewrite from another overwrite, and a window of writes is larger than a small disk's reserve. [0250](0250-refused-writes-use-up-a-full-store.md) has what else was considered.

**The tests.** `a_write_beside_a_full_member_and_a_dead_one_leaves_nothing_to_collect`, which catches the mutant
`asks_all_beside_full_members`. `a_block_that_was_written_past_a_full_member_is_overwritten_beside_a_dead_one` and
`a_block_is_read_whose_write_was_in_flight_as_a_member_died_beside_a_full_one` are expected to fail.

**The cost.** Each response has one more byte. An overwrite takes one more round while more than f members are full or down, and at
least one is full. Before, that was so only for a minute after a refusal.
