# 2323: A pod's reads hang behind sixteen writes on full disks

**Found by** an independent test of the API and the CSI driver, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal.

`a_pods_reads_hang_behind_sixteen_writes_on_full_disks.py`. P35; GUESTS "Other requests overtake the waiting ones". KUBERNETES does name the limit of 16.
With default settings and one buffered `dd`, a read took 40 s. **Cause.** Writes that wait for room hold all of the bridge's threads. **Fix.** Keep some for reads.

**Test.** `lab/reproducers/finds/api/a_pods_reads_hang_behind_sixteen_writes_on_full_disks.py`, which is expected to fail.
