# 1511. Going round a late server

**The problem.** A read asks one server, so one that stalls is felt at once. The remedy takes m more requests. A stalling server must not push the
99.9th percentile past three medians, and yet a cluster that is merely busy must not get m times the load.

**The rules** are in the segment crate's `peers.rs`.

| question | options | choice |
|---|---|---|
| how long to wait | a multiple of the median; a high percentile of all answers; the median over servers of mean + 4 deviations | The last. By reasoning, the first hedges a large share of the reads where times are widely spread, and a liar can raise the second step by step. |
| how often to hedge | always; within a budget | One request for 8 ordinary ones, 250 a second besides, and bursts of 512. After 50 ms and 8 times the patience, a read hedges without it. |
| when to ask a late server again | after a time; when probes are timely | Probes, which look like reads and which no guest waits for. They also tell a slow server from a silent one. |

**Numbers.** The crate's tests: 16,000 small reads at depth 16, on fake servers that take 0.3 ms ± 15% of simulated time, with exact timers.

| | p99.9 over the median | requests for a read |
|---|--:|--:|
| no fault | 1.15 | 1.00 |
| f servers stall in one of nine ways, 4+2 | 1.1 to 2.4 | 1.0 to 1.5 |
| the same, 16+4 | 1.1 to 2.6 | 1.0 to 2.6 |
| all servers are slow or erratic in one of five ways, all codes | | 1.01 to 1.20 |

**What failed,** each found by one of those loads and mended by itself.

| first rule | load | result | mended by | then |
|---|---|---|---|---|
| A server is avoided if it is late more than once in 17 times. | every server stalls one request in 10, 4+2 | 1.64 requests | weighing a late answer by how often the median server is late | 1.20 |
| A hedge asks m columns. | two servers are silent, 8+4 | 3.5 medians, since the hedge met the second one | one more column for each faulty server that has not shown itself | 2.4 |
| Only a hedge that wins counts against a server. | two servers take twice the median, which uses up the budget, and stall one request in 50, 8+4 | 3.4 medians | counting every answer beyond 4/3 of the patience, and keeping half the budget for those | 1.9 |

The last has a cost: a server that always takes twice the median is now avoided, for 1.53 requests a read at 4+2 where it was 1.16.

**Limits.** The bound needs timers that are finer than a round trip. A loop that sleeps in whole milliseconds adds up to one to each hedged read.
Nothing here was measured on real servers.
