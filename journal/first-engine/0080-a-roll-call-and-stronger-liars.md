# A roll call before a collection, stronger lying clients, and a step of 160 MiB

## The steward began without a quorum

**The problem.** The steward fences a volume's sharers and then needs m+f members, where their reads need m. It already waited for quorums, but by
the manager's knowledge, which lags by four seconds. The audit cuts off one pair of servers after another, each for less than that (its finding 6).

The manager now has the members report at once, and judges at its next tick. One such roll call is not enough: when the cut moves on, a server
that has just gone and one that has just come back have both answered. So two in a row must pass, which delays a collection by a second. Garbage that
is confirmed near the cap skips them, so that servers which always answer slowly cannot stop the writers for good.

A cut that begins in the last half second before a collection, or during it, still makes the sharers wait. Only a close that did not fence readers could avoid that.

A torture run with many hoarders met just this (seed 4231912665, `--only client-false-quick,client-hoard,lie,server,disk`). The steward began, `status --wait-ok`
said `ok`, and two servers were killed half a second into the close. The sharers' reads then waited for good. The lab takes that `ok` to mean that any m
members are enough for reads, as an admin would, and during a close it is false. So a check is now not `ok` during the last roll call or the close itself.
The plain health, which raises the alerts, is unchanged: any tenant can cause a collection.

## The lab's liars

**The hoarder** waited for each Prepare, and gave up when it was fenced. Reopening alone would not have mended `bounds`: each collection also retires
its hoard, so a slow hoarder never reaches its quota. It now keeps 16 Prepares in flight, and reopens as well. The check is unchanged.

**`false-quick`** is a sharer that marks two writes as quick, commits neither, and then has the steward close the generation. Every server holds the
lower one, which a closer may recover. At most 2f hold the higher one, which must never be read and must not hold up the close. Promise 3 asks only that
all readers agree, and the test also requires that the lower one was recovered, or it would show nothing.

## The step in a gateway's memory

`bounds` then failed on another claim: a gateway under garbage grew by 162 MiB. [The first audit](0047-the-audit.md) had met this step, and had put it down
to reads of whole volumes. Here there were none. It is the 160 MiB that a process touches in advance once its allocator holds 64 MiB
([0033](0033-pauses-of-the-loop.md)), and a gateway under a light load is close to that line. The line is now 128 MiB. The effect on latency was not
measured; it is at most 32 more first touches of a huge page while a process grows.

## "Space is managed", on real processes

| claim | test |
|---|---|
| only new blocks are refused, and one tenant stops no other | `one_tenant_that_fills_the_disks_stops_nobodys_overwrites_*`, `a_full_disk_refuses_writes_serves_the_rest_and_recovers` |
| the gateway waits for room | `a_write_waits_for_room_while_*`, `a_write_that_finds_no_room_gets_enospc_only_after_the_configured_wait` |
| seats follow capacity, and a full server sheds them | `two_small_disks_do_not_stop_a_cluster_that_has_room`, `a_full_server_that_its_groups_write_past_*` |
| a replacement fills nobody, and `status` warns beforehand | `a_rebuild_that_lacks_room_is_foretold_*` |
| adding servers cures a full cluster | `adding_servers_cures_a_full_cluster_*` |
| a liar's report harms only itself | `a_server_that_lies_about_its_space_*` |
| a limit on overcommitment | `a_limit_on_overcommitment_*` |

The last two, and the end of the wait, had been shown only on the manager's model or in the simulator.
