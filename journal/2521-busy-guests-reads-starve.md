# 2521: Busy guests' reads starve

**Found by** an independent test of the core, by a model, on real processes.

**How it showed.** 32 guests had 128 reads in flight each, on disks of 8 ms an operation. The cluster fell from about 600 reads a second to about 40, and reads waited for over 65 s (P7).

**Cause.** Once answers took over a second, the clients multiplied the load in three ways.

- The patience stopped at 1 s, and a read that was overdue was hedged without a budget. So each took six requests.
- A request was sent again after 1 s unless its server had just answered an earlier one, and the server read its disk for each copy.
- A link with no frame for 6 s was closed, and all its requests were sent again on the next.

**Fix.**

- A read that has waited 50 ms is hedged only if m other servers are clearly prompter, by their oldest unanswered read and their last two answers within a minute. Meanwhile it is not begun afresh. The patience by which servers are judged may reach 60 s.
- A request is sent again only if a later one has been answered, or if it is the latest. The server drops the copy of a request in progress.
- A server sends a sign of life on a link whose requests take long. It is a response with the id 0, which every client ignores, so the protocol keeps its version.

The clients' part alone gave 72 reads a second, and still failed. With the server's part the script gave 480 over 90 s, in one run on a busy machine. In a second run the rate was back at the disks' 750 after 48 s.

**Cost.** Requests that are lost together are sent again up to a second later than before. A read among silent servers begins afresh after up to 8 s, and not 5.
When the disks slow down at once, each worker still spends its budget of 512 hedges first. That tripled the queues for a while, and the longest read took 46 s.

**Test.** `long_queues_at_every_disk_cause_no_more_requests_and_no_accusations`, `a_lone_reader_soon_stops_hedging_if_other_hosts_keep_every_queue_long`, the server's `in_progress::`, and `lab/reproducers/finds/slow/busy_guests_reads_starve_on_hard_disks.py`.
