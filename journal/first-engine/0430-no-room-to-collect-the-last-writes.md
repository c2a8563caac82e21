# 0430. N430: no room to collect the last writes of a full file system

**How it showed.** `lab/reproducers/full_disks.py shared 16+4 1024` failed by chance, here in 2 of 12 runs. One of the guest's last
writes hung, and then the bystander's overwrite did, with about 70 MiB free. Only deleting the guest's volume cured it.

**The cause.** The journals were empty and durable. The stores were out of room by their own sums: in one such run each had 1.1 to 1.9 MiB of
spilled versions and at most 772 KiB free, and 8 of 20 had used half of their reserve.

A share of a file system moves with the neighbours' work, here between 50.1 and 51.6 MiB. So near the end the members refuse different
writes, and what the others took is spilled. With its entries in the catalog, a write of 1 MiB then takes 284 KiB, and the trim that collects it
200 KiB more. The guest had eight in flight, and a store of that size had about 1 MiB between refusing new blocks and refusing records.
So the trims were refused too, and what was left crowded out everybody's overwrites.

**The fix.** A store that counts only on a share refuses new blocks sooner, by an eighth of its capacity and at most 8 MiB
(`Capacity::headroom_bytes`). What the file system has beyond a configured capacity counts towards that. No other limit moves.

**The tests.** `a_store_that_shares_its_file_system_has_room_to_collect_the_last_writes` failed without the fix. The script is unchanged.

**The cost.** Each server on a shared file system holds up to 8 MiB less. The script's 20 servers leave about 215 MiB of 1 GiB free, where they left 95.

**Small disks of their own** had no headroom at first, and the test's schedule failed there at 51, 128 and 256 MiB. They now keep a 16th of the capacity, at most 4 MiB, and trims have
[room of their own](0353-trims-beyond-the-capacity.md). At 51 MiB the schedule needs 4 MiB of the two together, and they come to more than 5.
`a_very_small_disk_has_room_to_collect_the_last_writes` was expected to fail, and passes. `so_have_small_disks_of_other_sizes` is new. Such a server holds up to 4 MiB less.

**Tests that changed.** With that room, the fixed loads of some tests no longer crowded their stores. These now run with both sizes set to zero, and so on the very store that they had:
`a_volume_whose_unfinished_writes_have_crowded_a_full_disk_can_still_trim`, `a_liar_with_eight_volumes_leaves_room_for_a_bystanders_overwrite` and the pinned seeds of the search of full stores. That search's
usual seeds run both ways. The first two have twins with the product's sizes, in which the load is larger: `so_can_one_that_has_used_up_the_spare_room_too`, and
`a_liar_with_many_volumes_leaves_room_for_a_bystanders_overwrite`, where a liar needs more than nine volumes. The tests with a tiny journal have 64 KiB of each.

**What is left.** `a_store_has_room_to_collect_as_many_last_writes_as_it_takes` offers 64 writes at 16+4, and the store refuses in time. Still, the headroom is a size and not a proof: more long writes in flight can use it up, and a `capacity_bytes` on a larger file system has only the room for trims. The bounds of
[0145](0145-one-bound-for-all-volumes.md) then apply, and what is open there.
