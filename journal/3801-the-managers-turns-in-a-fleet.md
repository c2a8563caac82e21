# The manager's turns in a fleet

## The problem

At the full counts the manager's loop fell behind after a restart of many servers, and then made things worse ([3643](3643-the-full-counts-come-back.md)). A turn that took all first reports outlasted the lease. One that left them unread took their servers for dead.

## The changes

They ran in two sets, as runs A and B of [3800](3800-the-full-counts-again.md). **None was timed alone.** The last column has what a profile or a log shows of each by itself.

| set | change | what shows its gain |
|---|---|---|
| A | Handshakes are made on a thread of their own, which hands each link to the loop. | That thread took up to a quarter of a core. With both sets, all servers were heard 32 s after a cut of all machines, against 64 s. |
| A | A poll takes all ready sockets, and not 1,024. Hosts' requests get 100 ms of a turn, and the rest wait in order. | With 15,000 links a turn's reading took under a second, unless an admin asked for a status or a list. |
| A | Whole reports wait in a line, of which a turn takes so many listed volumes and changed rows. One that has waited 3 s is refused, so that its server keeps the link. | No leader lost the lead in three runs. |
| A | A waiting report, and what a turn takes beyond half a second, are not silence. A first report that has waited prolongs the first grace period. | No server was declared silent in three runs, against 794 times in a minute. |
| A | While reports wait, only the routine plans are made. | Plans were under 2% of the loop while servers returned, against a quarter. |
| A | The tables are looked up by a hash. | With all of set A, fresh volumes opened in 159 s, against 206 s on other VMs. Creating them did not gain. |
| B | A manager that is behind reviews a quarter as many volumes. A review looks for litter only every fourth time, and for a remedy only if enough servers are up. | Reviews took up to 17% of the loop in a recovery, against up to 40%. |
| B | A turn takes 20 reports, and not 5. A restarted server's volumes are exposed once, and not twice. A server whose report waits keeps its seats. | With the fewer reviews, a new leader heard all servers in 8 s, against 14. |
| B | Shared volumes are reviewed in a rota of their own. | With the rest of set B, their longest call in a rolling restart was 67 s, where some had never ended. In a failover it was 88 ms against 26 s, but perhaps no log was due for a close then. |
| B | A status finds the full servers once, and not for each degraded volume. | That was 70% of it. It takes 1.4 s, against 4.4 s, which had made every server hang up. |

**Why sharers waited in a failover:** the steward closes a shared log every 30 s, and can do so only once that log's and its groups' servers have reported to the new leader.

## The options that lost

| option | verdict |
|---|---|
| Stop reading after 250 ms | 3643's mistake: a report that is not read is silence. |
| Tell servers from hosts before the handshake | Only the address could, and it proves nothing. |
| A budget of time for reports | The manager's core has no clock within a turn, and a count can be tested. |
| Fewer links for each host | Not built. With the handshakes off the loop, closing and dialling again cost the loop 4%. |
| A standby that makes handshakes while it waits for etcd | Callers pass over a hanging handshake in 250 ms, and over a hanging answer only in 5 s. So the thread pauses then. |

## Tests

`report_line` and `reviews` beside the real manager, with the mutants `takes_all_reports_at_once`, `waiting_is_silence`, `long_turns_silence_servers`, `reviews_fill_turns` and `sharers_wait_their_turn`.
The last survived its first test: a shared volume is always awaited, and waits only when thousands of others are. The line of hosts' requests and a link's handing over have unit tests.
No test shows the rarer plans, the rarer look for litter, the seats of a server whose report waits, or the pause of the handshakes.

## Wrong guesses

- **That first reports were the loop's main cost.** They take 12 ms each. A tick's 2,048 reviews took 300 ms of the 500 between two ticks, so once turns were long, each had a tick.
- **That the status had been cured** by measuring fewer shards ([3662](3662-the-managers-work-follows-what-changes.md)). It had not been profiled.
