# 2316: After a restart on a file system that another program has filled, writes hang in promised space

**Found by** an independent test of the disks, by a model.

**How it showed.** A deleted volume had left a hole in `slots-0`. Another program filled the file systems of two servers, which were then restarted in turn. A write in promised space got no answer (P75, P35, P30).

**Cause.** After a start every free slot counts as having no space. The store asked the file system only for the lowest ones, which were the hole, and so never used those above it that had space.

**Fix.** When the file system refuses even one slot, and the files take more than the known slots explain, the store searches its free slots for those that have space. It asks FIEMAP. On tmpfs, which lacks
that, it allocates each slot by itself. The search also finds what ext4 keeps of an allocation that failed halfway.

The other option was FIEMAP at every start. That slows each start for a rare case, and does not work on tmpfs.

**Tests.** `promised_slots_above_a_hole_are_used_after_a_start_on_a_full_file_system`, and `lab/reproducers/finds/disks/overwrites_hang_after_a_restart_on_a_full_file_system.py`.

**Cost.** The first write that finds the file system full waits for the search.
