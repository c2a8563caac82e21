# 0522. N522: one holder's overwrites of very small full disks waited for each other

**How it showed.** On a very busy machine, with ten runs at once, `a_volume_whose_gateway_died_amid_overwrites_of_full_disks_is_overwritten_again` failed in 4 of 10 runs, and in 2 of 10 at `0551526`.
The new holder's 8 MiB hung until the manager fenced it.

**The cause,** inferred from what cures it. A full member of 32 MiB has room for about two long writes of one volume. The eight were retransmitted at random times, so members took different ones, and none got m+f tags.
This is the third stall of [0145](0145-one-bound-for-all-volumes.md), within one client.

**The fix.** Once a client has met a full server, a write that waits for room is not retransmitted while an older write of its volume waits too ([unless it has a tag](0680-a-write-held-the-room-and-yielded.md)). It yields for at most 10 s, since the older one may be stalled for another reason.

**Why it is safe.** The rule only leaves out some retransmissions of a write whose secret is hidden, as a network that loses them would.

**The test.** That one, unchanged, passed 20 of 20 runs under the same load. It shows the bug only by chance. `one_holders_waiting_writes_do_not_split_the_room_that_comes_free` fails every time without the rule, whose mutant is `writes_do_not_yield_room`.

**What is left.** This makes the wait rare, and does not rule it out. A write's first Prepare does not yield, and neither do the writes of different clients or threads. With twelve to sixteen runs at once on a busy machine, the test still failed in 3 of 172. In the two that were traced, the guest's first Prepares took the room
of the members for which the close's rewrites were waiting. `a_new_write_leaves_the_room_to_an_older_one_that_holds_some` has that schedule. It passes now that members [lend room](0684-spare-room-and-many-closes.md), which cures this wherever they have some to lend.

**An attempt that was not kept.** A new write of data sent nothing, for up to 10 s, while an older one of its volume had tags and was called crowded by more than f members. That story then passed, but the test on real
processes still failed in 1 of 120 runs, which was not traced. [Long writes now take turns](0683-long-writes-split-the-room.md), so what is left concerns short ones.

**The cost.** Such a write can take up to 10 s longer. A liar that claims to lack room can delay by as much the retransmission of a message that was lost.
