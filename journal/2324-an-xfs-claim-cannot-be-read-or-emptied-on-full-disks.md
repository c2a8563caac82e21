# 2324: On full disks an XFS claim cannot be mounted, so neither read nor emptied

**Found by** an independent test of the API and the CSI driver, by a model.

**How it shows.** A pod writes until the servers are full. `mount` then fails with ENOSPC until somebody else makes room (P35, P36). Nothing is lost.

**Cause.** XFS has logged changes to metadata whose own blocks were never written, and so are holes. The mount must replay the log, and the kernel's log shows those writes failing.

**Open.** The first guess was that the log itself is thin. Storing all its 64 MiB at the formatting was tried, and the replay failed all the same, so that was taken back.
XFS may put metadata anywhere, so only room for the whole claim would be sure to suffice. A mount without the replay would show files that lack what the pod had synced.

**Test.** `lab/reproducers/finds/api/an_xfs_claim_cannot_be_read_or_emptied_on_full_disks.py`, which is expected to fail.
