# 0680. N680: a write held the room, and yielded to one that needed it

This was caused by the fix of [N522](0522-one-holders-writes-on-full-disks.md).

**How it showed.** By reading, and then in a story. A write waits at six crowded members. A younger one is the first to reach four of them when they have room, and is refused by the other two. When those have room
too, the younger write could end, and free what it holds. But it was not retransmitted for 10 s, because the older one waited. That is a third of the time after which its holder asks to be fenced.

**The cause.** N522 put the oldest write first, whatever the others held.

**The fix.** A write that lacks only one tag never yields. It cannot split the room with another, since any room that it gets ends it. As before, the rule only leaves out retransmissions of writes whose secrets are hidden.

**The test.** `a_write_that_lacks_one_tag_does_not_yield_to_an_older_one_that_waits_for_its_room` fails without that, which is the mutant `writes_with_tags_yield`.

**An attempt that was undone.** The write with the most tags went first, and the oldest among equals. Then `a_volume_whose_gateway_died_amid_overwrites_of_full_disks_is_overwritten_again` failed in 2 of 24 runs, and stalled for 10 s in others.
There the oldest writes retire a dead holder's versions, and hold the room at the very members that refuse the write with the most tags.

**Later.** A write that lacked two tags or more still yielded for up to 10 s, even if the older one needed its room. Since members [lend room](0684-spare-room-and-many-closes.md), no write that has a tag yields.

**The cost.** None.
