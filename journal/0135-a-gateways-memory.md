# 0135. S5: one NBD client took the gateway past its memory

**How it showed.** One client sent 5.5 MiB of trims, or of requests for status, on 200 connections. With `memory_bytes` at 2 GiB, the gateway took 3,028 and 4,137 MiB.

**Cause.** Such a request was charged 1 KiB, but keeps its queued steps, its findings and its reply. Two more things were outside the budget: a connection that negotiates could be owed 256 KiB of replies, and the first 16 connections of every
attachment had large buffers, however many attachments there were.

**Fix.** A trim or a status is charged by its length, up to 512 KiB. A negotiation is not read while it is owed 4 KiB. At most 256 connections have large buffers.

**Tests.** `lab/reproducers/memory_of_searches.py` fails without the fix and passes with it, for both kinds. For `status` it now watches for 150 s and not 360 s; without the fix it reached 4 GiB within 135 s. The other two rules have the unit tests
`a_client_that_negotiates_and_never_reads_is_owed_little` and `only_so_many_connections_have_large_buffers_however_many_attachments_there_are`.

**Cost.** A connection has at most 128 large trims in progress. Connections beyond the 256th read in smaller pieces. Neither was timed.

**Still open.** Each volume may always have one request of up to 32 MiB in hand, so many guests together can pass `memory_bytes`: `memory_of_many_volumes.py` is expected to fail. Making such a request wait for the shared budget would let four guests
that never finish their writes stop everybody's large requests. A cure has to take a large write in parts, which was not tried. Connections beyond 256 also still keep up to about 100 KiB each.
