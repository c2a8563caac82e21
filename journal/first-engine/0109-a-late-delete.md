# 0109. L9: a late `volume delete` deleted the next volume of that name

**How it showed.** `volume delete db --force` timed out, because the network held its request back. The admin ran it again, created a new `db` and wrote to it. Then the first request arrived, and deleted that.

**Cause.** A request named its volume only by name. Its idempotency key covered the repeats within one command, and not a second command. Every other change by an admin was as open to this.

**Options.** Refusing requests on links that have been silent for 4 s rests on a timer, and a request that is 3 s late can do the same harm. Naming volumes by id does not cover `attach --force`, `detach` or
`server remove`, whose subjects keep their ids.

**Fix.** A command first asks how many changes the manager has applied, and sends that number with its request. The log of idempotency keys now also says what each change concerned: a volume, an attachment, a node or
a server. The manager refuses a request if a later entry concerns the same thing, or if the log no longer reaches back that far (`crates/manager/src/requests/idempotency.rs`). The command does not try again by itself.

**Tests.** `control_plane.py late-delete`, and the manager's tests in `late_requests.rs`. They fail with the check taken out.

**Cost.** One more round trip to the manager for each change. Of two commands that are run at the same moment about one thing, one may be refused. The control protocol and the rows of the manager's database change.

**Limit.** A late request still acts if nothing about its subject has changed, since its sender was told that it may or may not have taken effect.

**Changed tests.** `late-delete` held back the second piece of a connection, which is now the request for the count. It now picks the delete by its length. The tests in `failover.rs` use made-up managers that answer one
request on each link, so they call `start_scrub`, which is still one request, in place of `set_rebuild_rate`. `a_request_that_is_sent_again_to_the_next_leader_acts_once` sends a fresh count each time, so that it still
tests the key alone.
