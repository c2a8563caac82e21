# 2661: A former disk vouches for a later log

**Found by** reading, as a lead of [2012](2012-blank-disks-vouch-for-a-back-up.md). A deterministic test then showed it.

**How it showed.** Five servers started on disks that they had had before a volume's log was made, and the restored manager's question reached them before their admissions. It signed a second record under a revision that was taken.

**Cause.** A disk's own list of runs has no end. Only an admission tells it that another disk has been used since.

**Fix.** A member calls itself a witness only once it is admitted.

**Cost.** After a power cut, the check of a log waits for its members' admissions.

**Test.** `former_disks_do_not_vouch_for_a_later_log`.
