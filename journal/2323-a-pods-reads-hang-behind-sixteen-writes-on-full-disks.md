# 2323: A pod's reads hang behind sixteen writes on full disks

**Found by** an independent test of the API and the CSI driver, by a model.

**How it showed.** With default settings and one buffered `dd` on full disks, a pod's read took 40 s (P35).

**Cause.** Writes that waited for room held all 16 of the bridge's threads, and FUSE sent no more than 16 requests.

**Fix.** Four more threads are kept for reads, and FUSE sends as many requests as a loop device has. Once 16 changes have stalled for half a second, each further one gets a thread of its own, so overwrites and trims pass too.

**Cost.** A bridge has up to 20 connections where it had 16, and up to 128 during a stall. So many waiting writes fill the loop device's queue, and still hold up reads.

**Test.** `lab/reproducers/finds/api/a_pods_reads_hang_behind_sixteen_writes_on_full_disks.py`.
