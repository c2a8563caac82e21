# 4443: One server's word shrinks every log

**This bug is open.** No fix was tried.

**Found by** an independent test with lying nodes, by a model. One server of six reported its true slots, and 512 KiB for rows. Sharers' writes of 1 MiB fell from 35 a second to 1, and exclusive guests lost a fifth to two fifths. The health was `ok`.

**The cause** (only read, and not proved). `usable_log_bytes` disbelieves only claims below 512 KiB. A log's quota is the least of all its members', and the logs that are larger are retired.

**The proposed fix.** Where the smallest member is undersized, size a log by the (f+1)-th smallest, and name the small one in `status`.

**The test.** `a_servers_word_shrinks_every_log.py`, in `lab/reproducers/finds/open/`.
