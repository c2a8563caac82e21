# 0353. N353: unfinished trims take a store past its configured capacity

**How it showed.** [0143](0143-trims-that-are-never-committed.md) does not count the first 16 MiB of spilled trims where the file system has space beyond
`capacity_bytes`. So the files of a full store can grow past that setting, which breaks P37.

**The fix, in part.** A 24th of the capacity, and at most 16 MiB, is set aside for spilled trims, on every kind of disk. From 384 MiB on that is the whole credit, so nothing lies beyond the
capacity. Trims do not count on more than half of what the file system has free, since another program may have taken their room.

**The tests.** `abandoned_trims_do_not_take_a_store_past_its_configured_capacity` was expected to fail at 48 MiB, and passes. But that is because the catalog is seldom at its longest.
`from_384_mib_on_the_room_for_trims_lies_within_the_configured_capacity` counts with the longest, and fails without the room.

**What is left.** Below 384 MiB the rest of the credit still lies beyond the capacity. `abandoned_trims_do_not_take_a_store_past_a_capacity_of_16_mib` is expected to fail.

**The attempt that was undone.** With no credit beyond the capacity, the store's tests passed, and so did 24 runs of `a_write_waits_for_room_while_its_volume_is_read_overwritten_and_trimmed` on a busy machine.
Then six real servers of 48 MiB were filled, two were stopped for 8 s, and four connections trimmed the whole volume meanwhile. In 2 of 6 runs the guest lost its connections, presumably because the trims
[waited for each other](0145-one-bound-for-all-volumes.md) until their holder was fenced. With the credit all of 9 runs passed. To lose a disk is worse than to take a few MiB that the file system has to spare.
That schedule is `lab/reproducers/full_disks.py trims`.

**A second attempt.** Now that members [lend room](0684-spare-room-and-many-closes.md), trims need no credit in order to end. So the credit beyond the capacity was taken away again, trims and loans each got their own room, and the client
cut trims to 256 blocks, which fit a step. `full_disks.py trims` then passed 6 of 6 runs, and so did the 11 tests of `full_disks::`. But `overwriting_a_nearly_full_cluster_slows_the_writer_and_never_fails` got ENOSPC: a disk of 64 MiB no longer holds 85% of data.
So it was not kept. There is less than 1 MiB to spare at that size, and the loans alone need 2 MiB. To leave trims only the rest would bring [a hang](0430-no-room-to-collect-the-last-writes.md) back, by the sums there. That was not played.
The cure therefore exists, at the price of a 24th more of each disk below 384 MiB.

**The cost.** A server holds a 24th less, and at most 16 MiB less.
