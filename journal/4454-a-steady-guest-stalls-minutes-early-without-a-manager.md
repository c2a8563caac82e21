# 4454: A steady guest stalls minutes early without a manager

**This bug is open.** No fix was tried.

**Found by** an independent test of the limits, by a model. A steady guest should outlast ten minutes without a manager. One that wrote 256 KiB ten times a second stalled after 283 s, and one with random writes of 4 KiB after 404 s. The disks were empty, and over 2 GiB of quota was unused.

**The cause** (only read, though the metrics agree). A holder leaves at most 3,072 segments uncommitted, and each large write is one, while small writes' extents fill the worker's budget of memory. Only a commit frees either, and the loan knows of neither.

**The proposed fix.** Send large writes through the log and pack them once half of the segments are used, and keep extents more compactly.

**The test.** `a_steady_guest_stalls_minutes_early_without_a_manager.py`, in `lab/reproducers/finds/open/`.
