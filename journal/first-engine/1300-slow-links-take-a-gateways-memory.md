# 1300. N1300: servers that read slowly take a gateway past `memory_bytes`

**Open.** It breaks P61, with at most f slow servers in each group. It loses no data. The threat model admitted it, but it had no test, and was not among the known issues.

**How it showed.** `lab/reproducers/memory_of_slow_links.py` has a rack of 15 servers read 256 KiB a second on each link, while guests write to groups that have one member there. A gateway with four workers and a limit of 800 MiB
passed that limit within 10 s, and had 842 MiB after 12 GiB of writes. When the same rack read nothing at all, the gateway had 550 MiB.

With eight workers, one slow server of six took a gateway from 125 MiB to 447, and two of twelve from 142 to 635. Its limit was 1,184 MiB.

Two earlier forms of the script stayed within the limit. They had faster links, and loopback's large segments. Nor do we know why the memory levelled off at 842 MiB, since the queues could have held about 1,500.

**Cause.** A write goes on without the slowest f members, and their pieces wait on their links. Each link may queue 32 MiB, and each worker has its own links. Links share one allowance only once the kernel has
taken nothing from them for 250 ms (`crates/client/src/stalled_links.rs`). A link that keeps moving is not counted, though the gateway allows only 96 MiB for all that a worker keeps.

**Test.** `links_that_are_slow_stay_within_a_workers_memory` is expected to fail. The script depends on the machine's speed, so it is run by hand.

**Not built.** A link could join the shared allowance when its oldest queued frame is 250 ms old, whether or not it moves. Slow liars could then use up the allowance of a correct server that is merely behind, so that needs a hostile reader.

**An attempt that was not kept.** A link also joined the shared allowance while it had more than 1 MiB queued. A link that keeps moving then always gets room again, whatever the liars hold.
In one run of 25 s each, the script's gateway had 489 MiB with that rule and 805 MiB without it. With the correct servers' links held to 8 MiB a second, it had 521 and 685 MiB. It wrote a tenth and a twentieth less, on a busy machine.

- It is no bound. Each slow link still keeps 1 MiB and one turn's frames beyond the allowance, for each worker.
- One slow liar can fill the allowance, and so cut every correct link's queue from 32 MiB to 1 MiB. Correct links can also fill it by themselves, if the gateway's network is saturated. They then lose frames that a write needs, and
  [retransmissions already make the rate collapse there](0834-six-stalls-that-were-never-explained.md). No correct link was held back in those runs, so they say nothing of that case.

In all four runs only three of the 15 slow servers were ever held back, which may be why the memory levels off.
A safer cure would take a frame out of a link's queue once its write has ended, and only under pressure, so that no needed frame is lost. A link's queue does not know its frames' bounds or requests, so that is not small.
