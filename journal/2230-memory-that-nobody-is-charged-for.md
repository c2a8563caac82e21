# 2230: Memory that nobody is charged for

**Found by** reading, as the threat model's limits say.

**How it would show.** A gateway passes `memory_bytes` by up to 1.5 MiB for each worker and each server that reads slowly. Strangers can make a server hold 1 GiB of frames that they never finish.

**Cause.** Bytes that have been given to a link, and frames that have not wholly come, are bounded for each link, but are in no budget.

**Open.** No fix has been tried. Answers now have a budget ([2320](2320-small-reads-beside-a-reader-take-the-gateway-past-its-memory.md)), but bytes on a link cannot be taken back, so a budget for those would have to close the slowest links.

A cap on all links together would not do, since slow links would fill it and keep the healthy ones from sending. And a gateway whose own network is slow would close healthy links.

**Test.** `a_hundred_slow_links_stay_within_a_workers_memory` shows the gateway's part, and is expected to fail. On real processes, `lab/reproducers/memory_of_slow_links.py` has not passed the limit. The servers' part has no test, and is within the bound that the threat model states.
