# 0146. H6: servers that share a file system fill it

**How it showed.** `lab/reproducers/full_disks.py shared`: 20 servers on one tmpfs, and a guest that writes until ENOSPC. The file
system reached 0 bytes. Whether a bystander's overwrites then hang is left to chance, so the script now also fails at 0 bytes.

**The cause.** Each store took all of the free space for its own, and promised it to its writers.

**The fix.** A store counts the stores that lie beside it, in the same directory and on the same file system, as those of `dev up`
do. Once the file system has less than 1 GiB for each, it counts only on its share of what is free. Until then nothing
changes, so that the capacities of a roomy cluster do not move with its neighbours.

**The tests.** Without the fix the script saw 0 KiB free, and with it never less than 73,760 KiB of 2 GiB.
`stores_that_share_a_file_system_do_not_promise_more_than_it_has` and `the_stores_in_one_directory_are_counted` need no mounts.

**The cost.** The capacity that each server reports drops when the free space falls below 1 GiB for each. Servers whose data directories
have different parents do not see each other, and need a `capacity_bytes` each.
