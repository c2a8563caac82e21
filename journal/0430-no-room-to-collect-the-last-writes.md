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

**What is left.** The headroom is a size and not a proof: more long writes in flight can use it up, and then the bounds of
[0145](0145-one-bound-for-all-volumes.md) apply. A very small disk that a store has to itself has no headroom. The test's schedule fails there at 51, 128 and 256 MiB, and
passes at 384 MiB; `a_very_small_disk_has_room_to_collect_the_last_writes` is expected to fail. With 20 real servers on 51 MiB each, one of the guest's writes
hung for 30 s in 1 of 6 runs, and the bystander went on in all. Headroom for those disks was not tried.
