# 0732. N732: a dead host's half-sent write kept its successor out

**How it showed.** A TCP client stopped after the header of a write of 2 MiB, and other guests then used up the shared budget. A new connection to its volume was not served within 40 s. With a dead host, only TCP's keep-alive would have ended that.

**Cause.** While memory is short, a volume that holds 1 MiB has no room, so its other connections are not read. The rule that drops a silent writer needs a request that waits for it, and none had been read.

**Fix.** A connection that holds nothing, has input and finds no room says so in its volume's account. A TCP connection of that volume is then dropped if it holds memory, has no request in progress, and has moved no byte for 10 s (`crates/gateway/src/session.rs`).
That is an ordinary hang-up, so the order of writes does not rest on this timer. A Unix socket is closed when its client dies, and is left alone.

**Test.** `lab/reproducers/reserve_used_up.py dead` fails without the fix and passes with it.

**Cost.** A live TCP client that pauses for 10 s amid a write or a reply can lose that connection, if its volume has no room and another of its connections has a request. The successor still waits for up to about 11 s.
