# 2463: A server was removed before a clone's host had heard

**Found by** reading, by a model. An independent test of the operator's tools, by a model, showed it on real processes.

**How it showed.** A clone's gateway was cut off from the manager. All the servers of its image were drained and removed with no wait, and the guest's reads then hung.

**Cause.** `server remove` compares the revisions of the records that hosts have. A move in a group from which a clone inherits does not change the clone's record.

**Fix.** The removal waits until the host has a record of the clone that was signed after the move. To get one, the manager has the clone's log retired.

**Cost.** One commit of each attached clone that inherits from the server's groups.

**Tests.** `a_server_is_not_removed_before_the_host_of_a_clone_has_heard_that_it_has_left`, and `server_remove_does_not_wait_for_the_host_of_a_clone.py`.
