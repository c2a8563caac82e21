# 1273. N1273: the surveys of several volumes displaced each other's pages

This was caused by the fix of [N1110](1110-a-half-committed-write-outlasts-two-moves.md#the-fix).

**How it showed.** On real processes, with no fault. A gateway with 48 volumes of 32 MiB restarts. The servers read between 463 and 2,021 MiB from their disks, which is up to nearly all that they hold.

**Cause.** A member built one page of digests for all the surveys of a peer, so each request displaced the one before. A survey that gets no page asks for listings, and a listing reads its whole extent.

**Fix.** A member builds a page for each peer and volume, and that page ends with the volume. The same restart now reads at most 1 MiB.

**Test.** `volumes_that_are_closed_at_once_need_no_listings`, which catches the mutant `surveys_share_a_page`.

**Cost.** A peer can have a page of at most 256 entries in the making for each volume of the group, and no longer one in all.
