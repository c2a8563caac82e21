# 2701: An old size after a short cut

**Found by** an independent test of the core, by a model, on real processes.

**How it showed.** After a cut of one second between a gateway and the manager, 6 of 8 resizes succeeded while the next client got the old size.

**Cause.** The wait of [2134](2134-an-old-size-after-a-managers-restart.md) took a gateway between two links for down.

**Fix.** Its ten seconds also begin when a gateway loses its link.

**Cost.** A gateway that has just died holds a resize up for that long. One that has been out of touch for longer is not waited for, and tells the old size until it has called again. To wait for it would make every resize fail while a host is off.

**Test.** `a_node_between_two_links_may_be_up`, and `lab/reproducers/finds/suspects/a_client_gets_the_old_size_after_a_short_cut.py`.
