# 2210: One small server limits its groups

**Found by** the reviews of full disks ([1705](1705-the-last-findings-of-two-reviews.md)), which cured only the case of a server that shrinks.

**How it shows.** New blocks get ENOSPC while all disks but one are half empty. That takes one server that has, or from its first start claims, half the others' size, and no spare server.

**Cause.** A quota must fit every member, and only a server with less than half the others' size is written past.

**Open.** No fix has been tried.

**Test.** `a_server_that_has_always_claimed_half_a_disk_does_not_halve_the_cluster`, expected to fail. It passes with equal disks.
