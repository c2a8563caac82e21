# 0941. N941: loans took a store past its configured capacity

This was caused by the fix of [N684](0684-spare-room-and-many-closes.md).

**How it showed.** On the fake disk. A liar claims tags, and leaves overwrites and trims unfinished through eleven generations and five restarts. With `capacity_bytes` of 384 MiB, the files could come to 435 KiB more than that while the catalog
is renewed. Without loans they stayed within it. On a file system of its own the store still settled, started and deleted.

**The cause.** The loans begin where the overdraft and one more request end, and a restart forgets which pieces were loans. So a liar can fill all of that. On a larger disk only the ballast and the journal's margin pay for it, and a configured capacity
counts the ballast too.

**The fix.** From 384 MiB on, where nothing may lie beyond the capacity, the room of two more requests is set aside. That is more than the overdraft and one request.

**The tests.** `loans_lie_within_a_configured_capacity` failed without the fix. `a_store_whose_loans_a_liar_has_taken_for_trims_too_deletes_its_volumes` found nothing.

**The cost.** A server of 384 MiB or more holds 1.6 MiB less.

**What is left.** Below 384 MiB trims [may pass the capacity](0353-trims-beyond-the-capacity.md) anyway. With loans they passed 32 MiB by 16.2 MiB, where the bound was 16. `with_loans_trims_pass_a_small_capacity_by_less_than_17_mib` has the present bound.
