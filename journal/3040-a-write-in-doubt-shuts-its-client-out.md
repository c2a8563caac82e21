# 3040: A write in doubt shuts its client out

**Problem.** A client that loses its connection sends its unanswered writes again, and on a shared volume the copy can undo another sharer's write. The gateway kept a ledger of recent writes, and refused what looked like a copy.
That is a guess, and it failed in both directions. It lost writes when QEMU ran a back-up job ([2884](2884-a-back-up-of-a-stopped-guest-ends-its-refusal.md)), migrated ([1902](1902-the-late-copies-that-remain.md)) or cut its write anew ([2640](2640-a-copy-that-qemu-cuts-anew-undid-a-sharers-write.md)).
It gave EIO to new writes in 1800, 2043, 2049, 2122, 2643, 2647, 2845, 2850 and 2852. The fix of 2850 caused a loss and was undone, which showed that further rules would not converge.
Timers of 2, 16 and 20 s guessed in the same way whether a TCP client had died (2844).

## Options

| option | outcome |
|---|---|
| More rules for the ledger | NBD says neither which write a request is, nor for whom QEMU reads. Each rule had traded a loss against an error. |
| Refuse only the client's writes | It can then flush, migrate, and send the copy to another host. The mutant `refuses_only_writes` shows the schedule. |
| vhost-user, which shows the guest's own queue | It would tell a copy from a new write, and spare these guests. It is a second front end, and was not built. |
| **Refuse the client for good** | Chosen. It needs one fact for each connection, and no timer. A gateway's crash now stops its busy sharers. |

The rule is `nbd/src/doubts.rs`, which has no I/O. `lab/sim/tests/stories/doubts.rs` plays every schedule of two writes and two faults through it, for a guest, a storage daemon, a client with a spare connection and a remote client. Thirteen mutants fail there.

## What changed from the first design

- **The kernel is asked before the note is written.** The design wrote the note first, lest a new connection be admitted between the two. Both now happen under the lock that admissions take, and a successor cannot open the file while this process lives.
  So the order is free, and this one leaves no note for a write that is dropped.
- **The client's other connections are judged when a write starts,** and not before each store. A copy is sent only after its first connection was given up, so the hang-up shows by the time that the copy has been read.
  A write that has yet to start can also wait, while the gateway reads the old connection to its end. That may hold `NBD_CMD_DISC`, so a check that cannot wait would shut out clients that had left in good order.
- **A closed socket can still show that its replies were read.** Linux reports a reset if a socket is closed with unread bytes, so an empty queue with no reset is proof. Without that, every client that closes right after its last reply would race the gateway's poll.
- **The question is whether the client still listens,** and not whether it has hung up. libnbd closes its sending side after `NBD_CMD_DISC`, and still wants its writes.
- **The URI says whether a process is its own guest.** A restarted storage daemon has a new pid and an old guest, so a new process cannot be admitted by default. A flag on the attachment would have changed the manager's rows and the proofs.
  The suffix `-guest` needs no state, and describes the one client that uses it.
- **A guest is its pid, without its start time.** The unit's `ProtectProc=invisible` hides other users' start times. A pid that is used again can only shut out too much, and the gateway forgets a guest as soon as it has exited.
- **A write that may have been stored never gets an error.** With `werror=stop`, QEMU would repeat it on the same connection. The session ends in its place.
- **A new connection stops all older remote ones from storing.** A remote client's cut does not show, so its old write could otherwise be stored after the guest has reconnected and migrated.

## What it costs

A clean stop lets only the writes go on that have begun. Otherwise a write that waits could begin just before the 5 s are over. A write that is half made on full disks cannot end, so that restart shuts its client out (2122).
A remote client is shut out by any lost connection, even at a clean restart, since nothing shows what it has read.

The audit's recorder runs on another machine than its gateways in the audit on separate machines, and has several connections. That audit has lost its shared volume.
