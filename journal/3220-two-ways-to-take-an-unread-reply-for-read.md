# Two ways to take an unread reply for read

An independent test, by a model, read the gateway's side of [the rule for writes in doubt](3040-a-write-in-doubt-shuts-its-client-out.md).
The rule itself held. Its driver told it twice that a reply had been read when it had not. In both cases the client was
not shut out, sent its write again, and undid another sharer's acknowledged write. Both showed on real processes with
the default settings.

**A reply that was not in the socket.** When memory is short, a large read is answered in parts, and other replies wait
until it has ended. The session took an empty output for "all sent", although a write's reply was waiting there. The
doubt ended when the client had read the read's first part. A crash of the gateway then shut nobody out. Now the output
counts as sent only if no reply is held back.

**A reset that was swallowed.** A Unix socket that is closed with bytes unread loses them, so its queue looks as if they
had been read. Only a reset tells the two apart, and the kernel reports that once. A session that is too full to read
on peeks at its input for `NBD_CMD_DISC`. That peek got the reset, even with a length of zero, and ignored it. Now it
notes the failure, as a read does.

The first attempt to show the second loss failed. It left the reads' replies waiting to be sent, so a write to the
socket failed first. The reads must still be in flight when the client closes.

The model of the rule has neither parts nor a kernel, so it could show neither. Each now has a test on real sockets in
`session_tests/sharers.rs`, which fails without its fix.
