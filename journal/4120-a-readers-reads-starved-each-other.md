# 4120: A reader's reads starved each other

**Found by** an independent test of the gateway, by a model.

**How it showed.** Six threads read a read-only attachment beside a guest that wrote steadily. Two got every answer, and the others none until the load stopped, over 30 s later. Nothing had failed.

**The cause.** A follower's reads queued for their check on the mutex of `futures`. That wakes the waiter in its lowest slot, and a newcomer takes the slot that has just become free.
The newcomer needs a check of its own, so it keeps the mutex until the next has come. Reads whose check had long ended were never woken.

**The fix.** `task::Mutex` gives turns in the order of arrival. It replaces the other in all five places: a follower's checks, a sharer's petitions for room, the reads of a partly written block, differences, and a member's catalogs. `clippy.toml` forbids the old one.

| option | what became of it |
|---|---|
| A signal in the follower | An earlier trial showed that it cures this case. It leaves the other four. |
| The mutex of `async-lock` | It becomes fair after half a millisecond of the machine's clock, so a seed would not repeat. It is forbidden too. |
| The mutex of `tokio` | Fair, but the library would depend on that crate for one type. |
| **A lane of a window without room** | `task::Lane` already admits in order, and passes over those who have left. The mutex is that and a cell. |

**The cost.** A mutex takes two small allocations, and a turn up to two. That was not timed.

**The test.** The story `a_followers_read_is_not_starved_by_later_ones`, which failed before the fix, and `turns_go_in_order_and_past_those_who_have_left`. The finder's script holds.
