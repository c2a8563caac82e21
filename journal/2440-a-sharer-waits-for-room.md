# 2440: A sharer waits for room, and is not told ENOSPC

At ENOSPC, QEMU stops its guest, and later repeats the guest's whole write. Some of it has taken effect by then, and another sharer may have replaced that.
Guards against the copy were added in [2022](2022-qemu-repeats-a-write-after-enospc.md), [2120](2120-a-copy-is-cut-anew.md) to 2126 and 2130, and [2131](2131-a-restart-before-a-guest-stops.md) to 2133 got past them all.
No guard can be whole. QEMU cuts one write into several requests, NBD does not mark them, and the copy of a piece that has succeeded is a plain overwrite in every byte.

| option | verdict |
|---|---|
| More guards | See above. |
| Set a request's room aside before it begins | The earlier requests of the same write are repeated all the same. |
| EIO in place of ENOSPC | By default QEMU reports it, so the guest could go on and trim. But `werror=stop` repeats after any error, and would lose its guard. |
| Wait only while a second writer is attached | That writer may come while the guest is stopped. |
| **A write on an attachment with `--mode shared` waits for as long as it takes** | Chosen. Nothing is repeated, whatever the client's settings. |

This deleted the effects, their digests and comparisons, and the five rules that ended them.

**Who is still told.**

- An exclusive guest gets ENOSPC, also beside readers and across a migration. Nobody else writes. A sharer can come only once that attachment has ended, and its URI with it.
- The library returns `Error::Full`, and repeats nothing. A program's second call is a second write.
- A sharer that has closed its sending side gets ENOSPC, since it has left.
- A write whose effect is in doubt cannot be tried again. That takes a lone sharer's deposition, a snapshot and full disks. Its client is hung up on, and the ledger refuses the copy.

**What an endless wait needed.**

- A departed client's write was withdrawn only if another connection to that gateway waited. A sharer's successor is on another host, so its write now goes when its client has hung up, or its host has been silent for 16 s. Where that would not show, the gateway [hangs up](2442-a-dead-sharers-write-waited-behind-a-proxy.md).
- Attempts past `wait_for_room_seconds` are made together, every 2 s, and [seldom have the log closed](2444-a-waiting-write-paused-the-other-sharers.md).
- Each attempt was charged to the volume's rate limit. Now only the first is.
- A stopping gateway gives such writes up unanswered. It forgets those that have changed nothing, so their copies are made.
- The gateway's log names the volume every minute, and `gateway_writes_waiting_for_room` counts the writes.

**Cost.** P1 wins over P35.

- A sharer with `werror=report` stalls where it got an error. QEMU has at most 16 requests in flight, so 16 waiting writes also stop its reads and trims, as does one that is served in parts. Other connections and sharers go on.
- QEMU's monitor waits for requests in flight before it stops, migrates or backs up a guest. Those commands hang until there is room.
- A waiting write whose connection is lost gets EIO, like any that is sent again. For a clean restart, that reopens [2122](2122-a-restart-gives-a-stopped-guest-eio.md).

**The ledger's format** is unchanged. A guest may stay stopped at ENOSPC through an upgrade, so the rows of effects are still read ([2445](2445-an-upgrade-gave-new-writes-eio.md)).

**Tests.** The scripts in `lab/reproducers/finds/writes`, `session_tests/sharers.rs`, and `a_change_that_got_enospc_before_an_upgrade_is_refused_until_a_guest_has_gone_on`.
The scripts that awaited QEMU's stop now await that or the wait.
