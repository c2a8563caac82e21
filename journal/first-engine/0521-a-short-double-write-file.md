# 0521. N521: the double-write file kept a busy server from catching up

This was caused by the fix of [L27](0127-a-garbled-sector.md).

**How it showed.** `lab/promises/strict.py --only behind_lived_in`, on a very busy machine: a server of 96 MiB is paused for 10 s under overwrites, and was still rebuilding after 150 s, which breaks P24.
Beside it, the same build with the saving switched off was in sync after 46 s.

**The cause.** A rebuild pauses while its store is far behind, and the write-back had become too slow to get ahead. One sync saved at most 63 pages, and on that disk the whole file had 31.
A frame takes in more with each sync.

**The fix.** One write carries all the batches that wait, up to about 512 pages. A small disk has a file of 2 MiB, or a 64th of its capacity. The rules for putting pages back are the same, since a start looks for a
header in every page.

**What failed.** A longer file alone: at 1.5 MiB the server was not in sync after 150 s, and at 1 MiB, later, after 125 s. With both changes two runs took 15 and 18 s, though the machine was less busy by then.

**The tests.** `hundreds_of_pages_are_saved_with_one_write_and_all_are_put_back` and `a_small_disk_has_a_double_write_file_for_many_writes` pin the two sizes, and each fails with the old one. The script is unchanged.

**The cost.** A disk below 2 GiB holds up to 2 MiB less. Overwrites still cost more than before L27, so a server that cannot keep up is reached at a lower load. The counts of syncs in 0127 are from before this change.
