# 2320: Small reads of a volume in shared mode took the gateway past `memory_bytes`

**Found by** an independent test of the clients, by a model.

**How it showed.** One client of a volume that had a reader made eight overlapping writes of 64 KiB, and then deep reads of 4 KiB. A default gateway passed 3 GiB within 10 s (P61).

**Cause.** A read was charged its length. In shared mode it fetches every whole entry that has one of its sectors, from every member, and nothing limited how many reads did so at once.

**Fix.** Each worker has a window of 16 to 64 MiB for answers. A read of a shared log, or a block status, first takes room for the longest answers that it may get, and a longer answer counts as a lie.
Once it knows its entries, it takes room for those. If that is not free, it gives its room back and starts again with more, since reads that wait while they hold room could wait for each other.

| option | verdict |
|---|---|
| Charge each read the most that it could fetch | Tried, with a cap of 2 MiB. The cap made it no bound, and without one a volume had only a few reads in flight. |
| One queue for the worker | A stalled volume would stop its neighbours. |
| **A queue for each volume, which takes no more than it leaves free, and always admits one read** | Chosen. |

**Cost.** At 4+2 a shared volume has at most about 100 reads of 4 KiB in flight on one host, or six of 1 MiB, and fewer if the gateway has little memory. Each stalled volume may keep one read beyond the window.

**Tests.** `a_stalled_lane_holds_up_only_its_own_reads`, and `lab/reproducers/finds/clients/small_reads_beside_a_reader_take_the_gateway_past_its_memory.py`, in which the gateway now takes 477 MiB, and 221 with `paused`.
