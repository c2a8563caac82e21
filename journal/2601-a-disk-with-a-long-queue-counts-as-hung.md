# 2601: A disk with a long queue counts as hung

**Found by** a model that read the timers while it fixed [2521](2521-busy-guests-reads-starve.md), where the queues reached 17 s. It was shown only in the store's tests.

**How it showed.** A disk that ended one read a second, with 60 waiting, had an outage after 20 s. Its server would then count as down, and put its load on the others.

**Cause.** Each task's clock ran from its submission, and a server gives the device up to 2,048 of its guests' reads at once.

**Fix.** Only the oldest task's clock runs.

**Cost.** A task that is stuck behind a long queue is noticed later, by the length of that queue. A disk that takes 19 s for every task is no longer replaced by itself, and is only accused as slow.

**Test.** `nor_is_a_long_queue_of_guests_reads`.
