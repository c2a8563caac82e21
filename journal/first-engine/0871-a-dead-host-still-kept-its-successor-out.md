# 0871. N871: a dead host could still keep its successor out

**How it showed.** Two schedules got past the fix of [N732](0732-a-dead-host-kept-its-volumes-room.md). While the shared budget was used up, a volume's new connection was not served within 40 s in either:

- The dead host had sent all of a write of 2 MiB, which waited for [its answer to a probe](0107-a-late-packet-of-a-departed-client.md).
- The successor's request had come in one packet with its open.

**Cause.** A write that waits for its probe counted as in progress, so its connection was not stalled. And only input that was still in the socket counted as a sign that a connection was being kept out.

**Fix.** Such a write does not count, and input that has been read but not parsed does, also inside TLS (`crates/gateway/src/session.rs`).

**Tests.** `lab/reproducers/reserve_used_up.py unproven` and `buffered` fail without the fix and pass with it. The case of TLS has no test.

**Cost.** None beyond that of N732.
