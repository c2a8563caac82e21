# 0683. N683: two long writes split the room before any refusal was heard

**How it showed.** After [N522](0522-one-holders-writes-on-full-disks.md), `a_volume_whose_gateway_died_amid_overwrites_of_full_disks_is_overwritten_again` still failed in 3 of 172 runs, with twelve to sixteen at once on a busy machine.

**The cause,** from traces of the client. While the dead holder's versions remain, a member of 32 MiB has room for one write of 1 MiB. The new holder sends two rewrites at once, and then its guest's writes. Members take their first
Prepares in different orders. In one trace each of the two rewrites had four tags, and each was refused where the other held the room. No rule about retransmissions can help then.

**The fix.** While more than f members of its group say that they are full, a write of 256 KiB or more sends nothing until the older such writes of its volume have their m+f tags or have failed. It is woken at once. It waits for at most 10 s, and
for only 2 s behind a write that no member has refused for lack of room, as in an outage. Trims and the steward's writes do not take turns.

**Why it is safe.** The rule only delays a write's first Prepare, as the network may. f liars cannot switch it on.

**The tests.** `two_long_writes_of_one_holder_do_not_split_the_room_of_full_members` fails without the rule, which is the mutant `long_writes_go_together`.
`a_long_write_does_not_wait_for_the_turn_of_one_that_an_outage_holds_up` has the 2 s. The test on real processes is unchanged, and passed 116 of 116 runs, with 22 at once.

**The cost.** On full disks, each thread of a client has one long write of a volume in its first round at a time, so long overwrites are slower there. That was not measured. A stalled long write can delay the volume's others by up to 10 s.

**What is left.** Short writes, the writes of different threads or clients, and those that have waited for 10 s can still split the room. That is the third stall of [0145](0145-one-bound-for-all-volumes.md), which [loans](0684-spare-room-and-many-closes.md) cure.
