# 2048: A clean disconnect dropped requests

**Found** by an independent test of NBD clients, by a model. After libnbd's `nbd_shutdown`, writes beside a second connection failed, and so did reads beyond the connection's limit.

**Cause.** A closed sending side counted as a hang-up.

**Fix.** Unread requests are dropped only if the client takes nothing more either. A write may start if its client has sent `NBD_CMD_DISC` and is seen to listen.
A first attempt counted such a client as present for all purposes. Its write could then have waited for room and landed on a successor's, which an existing test caught.

If `NBD_CMD_DISC` lay beyond what the session had room to read, the client still looked like one that has given up. So a session that is held up when the sending side closes now walks the headers of its unread input, without taking it.
To compare only the last 28 bytes would have let a guest's data pose as the command.

Under TLS that input must be decrypted, so it is kept until the session reads it. The gateway's budget is charged, and a volume may borrow 16 MiB in this way.
To charge the volume's own share could have left it no room to serve that input. Without room for the loan, the client is hung up on, with none of those requests answered.

**Tests:** `session_tests/endings.rs`, and `half_closed.py beside`, also with `many` and `tls`.
