# A disk that is put back after a restore stays silent

**Found by** an independent test of the salvage and of returning disks, by a model, on real processes.

**How it showed.** Two servers got new disks after the manager's back-up. At the restore they started without them, and the disks were then put back. The volume stayed closed until it was salvaged.

**Cause.** The restored manager leapt from the back-up's position, and so gave the blank disk the range that the true one had. The true disk then passed for its stand-in. It lost its own logs, and spoke for those of the stand-in.

**Fix.** Each disk already stores the runs that it was admitted for, and no two disks' runs begin at the same number. It now reports them. A tenure belongs only to a disk whose runs begin there.
Runs that begin within a tenure were admitted by a lost manager, so the manager cuts the tenure there. An id for each disk would have done the same, at the price of two stored formats.

**Cost.** Each report has 16 more bytes for each of the disk's tenures.

**Tests.** `a_disk_that_came_after_the_back_up_speaks_for_its_logs_when_it_is_put_back`, and `a_disk_that_is_put_back_after_a_restore_is_silent_on_the_logs_of_its_stand_in`.
