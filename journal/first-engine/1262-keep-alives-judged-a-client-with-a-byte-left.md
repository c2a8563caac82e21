# 1262. N1262: lost keep-alives counted against a client that could still be probed

**Fixed.** It came with [N1145](1145-a-host-that-dies-with-no-probe-left.md)'s fix. It could cost a live client its connection, and lost no acknowledged write.

**How it showed.** By reading, and then with fake sockets. A cut of 7 s can take two keep-alives, and the next comes up to 6 s after the cut is over. If a request began to wait for the client's write at the end of that time, the write was
unwanted at once, until the session's next turn. On full disks, a refusal in that moment would hang up on the client, which had had no time to answer its probe.

**Cause.** Keep-alives counted whenever a probe had not been sent yet. That is so for every probe in its first turn.

**Fix.** They count only if a probe has lacked a byte since the client was last seen.

**What it costs.** A dead host with no byte left may be taken for gone one turn later, which is 100 ms.

**Test.** `a_client_that_can_be_probed_is_not_judged_by_its_keepalives` failed before the fix.
