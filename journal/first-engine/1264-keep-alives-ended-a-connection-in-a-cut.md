# 1264. N1264: frequent keep-alives ended connections in a passing cut

**Fixed.** It came with [N1145](1145-a-host-that-dies-with-no-probe-left.md)'s fix. It cost a live client its connection, and lost no acknowledged write.

**How it showed.** First with bare sockets, and then on real processes. TCP clients were cut off for 110 s, and their reads ended after 100 s. Those whose windows were too small for the reply lost their connections. The disks had room.

**Cause.** Every idle connection got a keep-alive every 6 s. Linux counts unanswered keep-alives and probes of a closed window together, and allows 15 of the latter (`tcp_retries2`).
So after a cut of 90 s, a connection ended as soon as a reply could not be sent.

**Fix.** Connections have their old settings again: a first keep-alive after 60 s, and the host's interval and count. The gateway asks for single keep-alives, by setting the idle time to 6 s, which restarts the kernel's timer.
It does so only when a write is refused for lack of room, a request waits for its client, and no byte is left for a probe. A host that stays silent through three of those is hung up on anyway. The interval never changes, so nothing has to be restored.

**What it costs.** A host that was dead already is taken for gone 16 s after the wait began, and not at once. Each keep-alive that is asked for during a cut uses up one of the host's `tcp_keepalive_probes`, which are nine by default.
So on full disks, a client with no byte left can also lose its connection to several short waits during one cut, as it would to one wait of 16 s. Such a connection keeps its idle time of 6 s.
On real processes, a client outlived a cut of 135 s with eight waits of 1.5 s in it, and lost its connection at the tenth.

**Tests.** `lab/reproducers/long_cut.py` failed before the fix. `keepalives_are_asked_for_and_count_only_while_an_awaited_write_is_refused` fails if they are asked for without a refusal.

**Attacks that found nothing.** These ran on real processes and full disks, while a read waited for the write of a client with no byte left. The client lost every packet for 5.5 s at a time, or had been idle for 30 s, or had just been cut off for 30 s,
with or without an earlier waiter. Over 4,000 other connections came and went, and the gateway was paused for 18 s. No live client's write was ended. Then each host died, and each read ended within 17 s.

Somebody who had not written this fix and N1265's then played these on real processes. No write landed on top of a newer one, and no client whose disks had room lost its connection or got an error.

- The disks had room and half of the servers were paused. Clients with and without a byte left were cut off for 110 s, or closed, while a newer write waited for theirs.
- Keep-alives had been asked for when room was made, and a cut of 110 s began then or just after.
- Room was made at about the time at which twelve silent hosts were given up, each with a successor's write waiting.
- A trim waited for a dead host's write beside 3,600 other refused writes, and ended after 17 s. Behind three dead hosts with no byte left, it ended after 51 s, as N1265 says.
- Guests that shared blocks connected again 556 times while room came and went.

**Considered, and not built.** The short interval could be switched on for each connection that is awaited with no byte left. But that also happens while the disks have room and the servers are away, so this bug would remain there.
