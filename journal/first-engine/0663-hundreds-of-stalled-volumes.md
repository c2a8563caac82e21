# 0663. N663: hundreds of stalled volumes stopped a gateway's others

**How it showed.** Guests stopped amid a write on each of 300 volumes of a gateway with 544 MiB, and another volume's guest was not served within 40 s. That breaks P10. The fix of [S5](0135-a-gateways-memory.md) had caused it.

**Cause.** The reserve has a limit, and each stalled volume held a block of its second half. Nothing limited the number of volumes.

**Fix.** That half is now set aside, 65 KiB for each volume, and a volume that holds nothing always has room (`crates/gateway/src/budget.rs`). Only one of its connections can take that block, however many workers there are. The gateway opens only as many attachments
as that allows for, the oldest first, and logs an error for the rest. It opens the next one when another is detached.

Some limit must exist if memory is to be bounded: a gateway cannot know that a write will stall before it has taken a block of it, and cannot give that back.

**Tests.** `lab/reproducers/reserve_used_up.py volumes` and `a_thousand_stalled_volumes_do_not_shut_out_another` fail without the fix and pass with it.

**Cost.** A gateway serves 252 volumes with the least `memory_bytes`, and 464 with the default and 8 workers. The manager's limit of 2,048 for a node takes about 8.3 GiB. The design target is 8 for each host. Unless [it would take the volume from somebody](0870-a-takeover-by-a-full-gateway.md),
`volume attach` records the attachment, and fails only when its wait ends. The health is then `unavailable`, and names the volume. A gateway that is upgraded with more volumes than its limit needs a larger `memory_bytes` first.

**Changed test.** `any_number_of_stalled_volumes_stay_within_the_budget_and_it_takes_many_to_use_it_up` asserted that only 276 of 10,000 accounts get room, which is this bug. `as_many_stalled_volumes_as_are_served_stay_within_the_budget` replaces it. It has the same
budget and bound, charges each block its overhead too, and demands room for every volume up to the limit. The script checks that no more are served.
