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
