# 0161. H21: a stalled group stopped the volume's other groups, and stalled writes stopped reads

**How it showed.** With two of twelve servers paused, 8 MiB of writes to a group without a quorum stopped every other request of that volume on that worker.

**Cause.** A volume had one queue and one window on each thread, and stalled writes filled the window.

**Fix.** The reads of one group form a lane, and so do its writes. A lane with nothing in flight may start one subrequest beyond the window (`crates/client/src/disk/scheduler.rs`).

**Test.** `lab/reproducers/stalled_group.py` fails without the fix and passes with it. It first took an extent for stalled after one second, and took for granted that s0 and s1 share only some groups. It now looks for such a pair, and
waits longer, so that it depends neither on speed nor on the placement.

**Cost.** Up to two more subrequests in flight for each group of a volume, also when nothing is stalled. That was not timed. Beside a full window, a healthy lane makes one subrequest at a time.

**Still open.** A connection whose own stalled requests reach 1,024 or 64 MiB is not read any further, and neither are the connections of a volume that holds a quarter of the gateway's budget. NBD is one stream, so a request behind
those can be reached only by keeping them, which takes memory without bound, or by failing them. `stalled_group.py deep` shows it, and is expected to fail.
