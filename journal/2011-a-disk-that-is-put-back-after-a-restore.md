# A disk that is put back after a restore stays silent

**Found by** an independent test of the salvage and of returning disks, by a model, on real processes.

**How it shows.** Two servers got new disks after the manager's back-up. At the restore they start without them, and the disks are then put back. The volume stays closed until it is salvaged.

**Cause.** The restored manager leaps from the back-up's position, and so gives the blank disk the range that the true one has. The true disk then passes for its stand-in. By reading, it also speaks for the stand-in's logs, and so counts as one of the f there.

**Open.** No fix was built. A leap that depends on the term would keep the ranges apart, but the manager must then also tell a disk that it never knew from an old copy of one that it did. That takes an id for each disk, in the report and in the admission.

**Test.** `a_disk_that_came_after_the_back_up_speaks_for_its_logs_when_it_is_put_back`, expected to fail. It passes if the server starts on its true disk at once.
