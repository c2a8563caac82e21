# 4006: A swapped disk lacked the server's small files

**Found by** independent tests of the operator's tools and of suspected losses, by models, on real processes.

**How it showed.** A disk was replaced under its running server after a switch of format. It never got the file `switch`, so the old release opened it (P241). It lacked the enrolment and the throttle too.
In another case a server that had joined after the manager's back-up got a new disk while the manager was lost. After the restore it was in a failure domain of its own, and `resume` did not say so (P86).

**Cause.** The heartbeat's thread outlives the store, and took its memory for the files' contents.

**Fix.** Each new run writes those files again if they are gone. A directory with only `switch` no longer counts as foreign.

**Open.** In the second case the rack was on the lost database and the lost disk, and nowhere else. A cure needs other servers to keep each one's enrolment, which is a new format. `resume` now says that the rack may be lost, and such a server gets no shard until it is named.

**Tests.** `a_disk_that_is_replaced_under_the_server_gets_the_switch`, and `a_disk_that_is_replaced_under_the_server_gets_its_enrolment_and_its_throttle`.
