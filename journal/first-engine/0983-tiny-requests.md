# 0983. N983: tiny requests took a gateway past `memory_bytes`

**How it showed.** While the servers had no quorum, guests of eight volumes asked for the status of two bytes, one on each side of an extent's end. A gateway with one worker, 1,024 connections and a limit of 2,048 MiB took 2,576 MiB.
Such reads took it to 2,124 MiB. Short trims of 100 volumes took a gateway with a limit of 1,024 MiB to 1,206 MiB.

**Cause.** Such a request was charged 1 KiB, and the budget allows for twice the charge. But it has two subrequests or more, and took 3 to 5 KiB.

**Fix.** No request is charged less than one of 4 KiB (`crates/gateway/src/budget.rs`).

**Test.** `lab/reproducers/memory_of_tiny_requests.py` fails without the fix and passes with it, at 725 MiB. By hand, the trims then took 395 MiB.

**Cost.** A gateway holds up to five times fewer requests of under 4 KiB, or trims of under 512 KiB. With the least `memory_bytes`, a volume still has room for 800.
