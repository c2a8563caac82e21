# 2317: After a restart on a full XFS, overwrites hang in promised space

**Found by** an independent test of what the design assumes of Linux, by a model.

**How it showed.** Another program kept the XFS of two servers full, and they were restarted in turn. Overwrites in promised space hung (P75, P35).

**Cause.** After a start a free slot was used only after a `fallocate`. A full XFS refuses that even for a range that the file has, though writes there succeed.

**Fix.** That of entry 2316: FIEMAP tells which slots have space. The journal needs nothing, since it writes to its chunks whether or not their allocation is confirmed.

**Tests.** `promised_slots_above_a_hole_are_used_after_a_start_on_a_full_file_system`, whose fake disk now refuses as XFS does, and `lab/reproducers/finds/disks/overwrites_hang_after_a_restart_on_a_full_xfs.py`.
