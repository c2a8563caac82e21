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

They were also played by hand, once, with a grace of 5 s and before the overdraft below. Twenty hosts hoarded at all six servers, and a gateway with four workers wrote 1 MiB at a
time on twelve connections. Its longest write took 12.7 s, it kept its generation, and only hoarders were named.

## Writes that split the guarantee

Hosts that commit each version within 15 s, and prepare others, abandon nothing. They are not named, and keep the others at their guarantee. Two writes of one key could each take that at three
members, and then waited for as long as the hoarders went on.

A refused write now shows its tags. With t tags it may overdraw the server's budget while its key's overdraft at that server is below t steps of 512 KiB, and no request is larger than a step. Take the last
write that has overdrawn at a member and is still pending. It showed some t, so the overdraft is below t+1 steps, and that write now has at least t+1 tags. So the key's write with the most tags is admitted at
every correct member, and ends. No order among the writes is needed, so this also holds for the workers of one gateway. The tags are not checked, and at most m+f-1 count.

Two other cures were not built. To admit a key's *oldest* write has no bound, since writes can arrive from the youngest to the oldest. To let a writer take a Prepare back would let a liar take back pieces of a version that it has had committed.

The tests are `two_writes_that_arrive_in_different_orders_end_beside_churning_hoarders`, which was expected to fail, and `so_do_five_writes_that_each_arrive_first_at_another_member`. The mutant is `no_overdraft_for_tags`.

## What is left

- The argument needs the write with the most tags to be able to end. One that has no quorum, or a sharer's attempt that was given up, holds its part of the overdraft until it is overwritten. A Vouch gets no overdraft.
- With about a hundred hoarders, a victim's waiting writes can be as large as each hoard. If they wait for 15 s it is accused with them, and may be fenced.
  `two_hundred_small_hoards_do_not_make_their_victim_a_hoarder` shows that, and is expected to fail. No rule that looks at a member's pending versions can cure this. Let a hoarder send exactly the Prepares that
  the victim sends, with the same tags, and simply never commit. The member holds the same of both, and must name either both or neither. If it never names one of that size, two hundred hosts hold its budget for good. Only
  ending the victim's writes sooner helps, as the overdraft does. It has not been played against that many hosts.
- *Renewals were built, and not kept.* A write that was refused with `ServerOverBudget` repeated its Prepare every 4 s at the members that held it, and a version that had been repeated within 15 s was no part of a hoard. That cured
  `small_hoards_do_not_make_their_victim_a_hoarder`, which plays the victim on real members, and is expected to fail. But hoarders that repeated their Prepares too were then never named, and a host whose guarantee was taken by
  [its own dead write](0982-dead-writes-hold-a-guarantee.md) stayed out. `hoarders_that_repeat_their_prepares_are_named` fails with renewals, and passes without. To name renewed versions last would only spare the victim of hoarders that do not renew.
- A server that restarts forgets which keys hoarded. It can still have their volumes fenced, but cannot name the hosts for what they left before.

## The cost

A server can exceed its budget by 1 MiB and m+f steps for each host that writes to it, which is 3.5 MiB at 4+2 and 10 MiB at 16+4. Each pending version takes 4 more bytes. The data protocol has one more refusal.
