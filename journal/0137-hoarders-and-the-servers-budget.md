# 0137. S7: hoarding hosts used up a server's budget, and their victim was fenced

## How it showed

Twenty hosts each prepared versions at two servers, and committed none. Each stayed below the quarter of its volume's budget at which it
would be named. A correct guest's write then waited for 30 s, and the manager fenced that guest's gateway.

## The causes, and the fix

| cause | fix |
|---|---|
| k keys leave 1/2^k of the budget, and nothing was guaranteed. | Any key may hold one request, or 1/1024 of the budget. |
| The victim could not tell the server's budget from its own volume's, and asked for a new generation. | The refusal `ServerOverBudget`, on which a writer only waits. A key that holds over an eighth of the budget still gets `OverQuota`, since the steward can help it. |
| Only a single volume could be near its cap. | If abandoned versions hold over half of the budget, their largest owners are accused, and all their volumes are near the cap. A version from before the server's start has no key, and is counted by its volume. |
| A host could hoard again after each fence. | For an hour, its key is held to the first half of the budget. |

Reporting *every* volume as near the cap was not taken, because the victim's stalled writes count as abandoned too.

A member that catches up needs no budget, now that it reconstructs no quick versions.

## The tests

`pending_budget::`. `a_dozen_hoarding_hosts_do_not_stop_another_hosts_writes` fails without the fix, with the victim fenced. It also demands that
large writes end, that a hoarder is named and the victim is not, and that the victim keeps its generation. The other three tests rested
on quick writes, and were run only with the fix. `quota.rs` and `abandoned.rs` have a unit test each.

## What is left

Only the first was played on real processes, once, with a grace of 5 s. Twenty hosts hoarded at all six servers, and a gateway with four workers wrote 1 MiB at a
time on twelve connections. Its longest write took 12.7 s, it kept its generation, and only hoarders were named.

- Until the hoarders are fenced, which takes a holder's grace, other hosts have only their guarantee at those servers. Large writes that
  run at once can each take it at different members, and then wait for that fence.
- Hosts that commit each version within 15 s, and prepare others, abandon nothing. They are not named, and keep the others at their guarantee.
  Writes that have split it then wait for as long as that lasts, which breaks P10. `two_writes_that_arrive_in_different_orders_end_beside_churning_hoarders`
  shows that, and is expected to fail. A larger guarantee would only make the split rarer. A cure must always admit a key's oldest write, and has not been tried.
- With about a hundred hoarders, a victim's stalled writes can be as large as each hoard. It is then accused with them, and may be fenced.
  `two_hundred_small_hoards_do_not_make_their_victim_a_hoarder` shows that, and is expected to fail.
- A server that restarts forgets which keys hoarded. It can still have their volumes fenced, but cannot name the hosts for what they left before.

## The cost

A server can exceed its budget by 1 MiB for each host that writes to it. The data protocol has one more refusal.
