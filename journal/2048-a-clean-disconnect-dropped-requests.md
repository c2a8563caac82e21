# 2048: A clean disconnect dropped requests

**Found** by an independent test of NBD clients, by a model. After libnbd's `nbd_shutdown`, writes beside a second connection failed, and so did reads beyond the connection's limit.

**Cause.** A closed sending side counted as a hang-up.

**Fix.** Unread requests are dropped only if the client takes nothing more either. A write may start if its client has sent `NBD_CMD_DISC` and is seen to listen.
A first attempt counted such a client as present for all purposes. Its write could then have waited for room and landed on a successor's, which an existing test caught.

**Still open.** A write beside a newer connection is dropped if `NBD_CMD_DISC` lies beyond what the session has room to read. Until then, the client looks like one that has given up. The expected failure is `half_closed.py beside many`.

**Tests:** `session_tests/endings.rs`, and `half_closed.py beside`.
