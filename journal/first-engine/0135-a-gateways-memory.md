# 0135. S5: one NBD client took the gateway past its memory

**How it showed.** One client sent 5.5 MiB of trims, or of requests for status, on 200 connections. With `memory_bytes` at 2 GiB, the gateway took 3,028 and 4,137 MiB.

**Cause.** Such a request was charged 1 KiB, but keeps its queued steps, its findings and its reply. Two more things were outside the budget: a connection that negotiates could be owed 256 KiB of replies, and the first 16 connections of every
attachment had large buffers, however many attachments there were.

**Fix.** A trim or a status is charged by its length, up to 512 KiB. A negotiation is not read while it is owed 4 KiB. At most 192 connections have large buffers.

**Tests.** `lab/reproducers/memory_of_searches.py` fails without the fix and passes with it, for both kinds. For `status` it now watches for 150 s and not 360 s; without the fix it reached 4 GiB within 135 s. The other two rules have the unit tests
`a_client_that_negotiates_and_never_reads_is_owed_little` and `only_so_many_connections_have_large_buffers_however_many_attachments_there_are`.

**Cost.** A connection has at most 128 large trims in progress. Connections beyond the 192nd read in smaller pieces. Neither was timed.

## Many volumes

**How it showed.** Each volume could always have one request of up to 32 MiB in hand, so that stalled volumes would not shut it out. With `memory_bytes` at 512 MiB, 70 guests that did not read their replies took the gateway to 2,378 MiB.
Connections beyond 256 were not allowed for either.

**Fix.** A request for which there is no room is served in parts, one at a time, which end where blocks do (`crates/gateway/src/parts.rs`). A status is cut short instead, as NBD allows. A volume thus needs only a block to get on. What the volumes hold beyond the shared
budget now has a limit of its own, the reserve (`budget.rs`). A volume gets up to 1 MiB of its first half, and one request of a block at a time from its second. The reserve and the connections are paid for out of `memory_bytes`, which may lower `max_connections`.

A write in parts has one [claim](0362-a-write-sent-again-on-another-connection.md) on all its bytes, from its first part to its last, so a departed client's parts land on no successor's write. While a read's reply is half sent, the other replies are held back. If a later
part of it fails, the gateway hangs up.

**Tests.** `memory_of_many_volumes.py`, with and without `stalled`, and `requests_in_parts.py 70` fail without the fix and pass with it. The last also checks a bystander's data, through simple and structured replies. With 250 volumes and no quorum, the gateway took
348 MiB of 512, and 928 of 2,048. `as_many_stalled_volumes_as_are_served_stay_within_the_budget` checks the accounts, and the tests in `parts.rs` have parts that fail. `parts_cut_short.py` has parts probed, hung up on, fenced and refused, also under TLS. The NBD fuzzer passed on a build that took every request of over a block in parts.

**Cost.** None of it was timed.

- With the default settings and 8 workers, the shared budget falls from 448 MiB to 233, and a volume's share from 112 to 58. The reserve has 59 MiB.
- A gateway with the least memory takes 256 connections.
- A request in parts holds up its connection's later requests, and a read holds up the replies to earlier ones too. Each part counts as a request, for the metrics and for a limit on IOPS.
- A write whose client hangs up amid it may have been made in part. It was never answered. A client that sends nothing for 10 s amid such a write, and cannot be probed, is dropped if another connection waits for that write.
- Enough stalled volumes made the others wait, until the number of volumes got a limit ([N663](0663-hundreds-of-stalled-volumes.md)). At first far fewer were enough ([N660](0660-parts-that-outgrew-their-room.md),
  [N661](0661-replies-that-needed-no-room.md), [N662](0662-sixteen-volumes-took-every-connection.md)).

**Not counted.** An attachment's own records and tables, which only an admin can add. With 250 idle volumes, each with a connection, a gateway had 122 MiB, and with 60 it had 64.

**Changed tests.** `stalled_volumes_never_shut_out_another` gives its budget a reserve, and its assertions are the same. The gateway of `clients_that_never_read_take_bounded_memory_and_hold_up_no_other_volume` has the same settings, which now leave it 23 MiB and not 32.
