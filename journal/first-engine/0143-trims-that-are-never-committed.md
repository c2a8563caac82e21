# 0143. H3: one client stops a full cluster with trims that it never commits

**How it showed.** `lab/reproducers/full_disks.py hoard`: after 55 prepared trims of one extent, all six disks of 256 MiB had
0 bytes free, and a bystander's overwrite hung.

**The cause.** A trim of data was never refused, and a spilled trim has no allocation, so it was charged nothing. But each has
an entry in both copies of the catalog.

**The fix.** Every pending piece counts with the 800 bytes that the catalog can take for it at the worst moment of an edition:
in the store's pressure while it is in the journal, and against [the bound for all volumes](0145-one-bound-for-all-volumes.md)
once it is spilled. That bound holds for trims, and for a Vouch as well as a Prepare. The catalog's share of the capacity is
brought up to date in every turn, and no longer four times a second.

**The tests.** `abandoned_trims_of_data_do_not_stop_a_full_disk` failed without the fix. It now asks the store what the member
asks before a Prepare. With the fix the script passes, and 5 MiB stay free.

**What failed first.** A trim was at first charged for its volume's spilled data too, and so could not collect it. That made
`a_write_waits_for_room_while_its_volume_is_read_overwritten_and_trimmed` fail in 3 of about 35 runs. A trim is now charged only for other
trims (`a_volume_whose_unfinished_writes_have_crowded_a_full_disk_can_still_trim`). On a very busy machine that test still failed in more than a
quarter of its runs: the client had more trims in flight than a disk of 48 MiB has room for, and they waited for each other. So where the file system has space
beyond `capacity_bytes`, the first 16 MiB of spilled trims, as counted, are not charged (`pending_trims_may_pass_a_configured_capacity_by_a_bounded_amount`). And
a write of new blocks is refused as full, and does not wait. On a file system that is itself so small, such trims can still wait for each other, until the
holder asks for the steward after 30 s.

**The cost.** Pending trims can take a very small store [past its `capacity_bytes`](0353-trims-beyond-the-capacity.md). On a full disk, a volume's trims wait while its own abandoned trims, or the versions of other volumes, have taken the room.
A nearly full store is congested by fewer pending pieces than before.
