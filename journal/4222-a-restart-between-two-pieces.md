# 4222: A clean restart between two pieces of a sharer's write

**Found by** an independent test of suspected bugs, by a model.

**How it showed.** A QEMU with `werror=stop` and no `reconnect-delay` sent one write of its guest in pieces. Its gateway restarted cleanly between two, with no write in doubt. The next piece failed, and after `cont` QEMU sent them all again, over another sharer's write. Also, a guest that was slow to read a reply was shut out by such a restart.

**Cause.** The gateway hung up on a client that could be amid a write, which NBD does not show.

**Fix.** The gateway no longer hangs up on a local sharer that has written. Begun writes end, the others are put back into the connection's input, and the connection moves to the next process as in a reload. In between, systemd's store of descriptors holds it, or else a small process. A second file of notes names the sharers that were writing at the stop, and shuts them out if the connections are lost.

The first version corrupted a TCP client's stream: a write that was put back may have had bytes of its reply sent ahead as probes, and the next gateway sent them again. The test showed that in 11 of 12 runs beside load, after it had passed alone. The count now moves with the connection.

**Options that lost, on paper.**

- To keep only a write of the greatest length in doubt misses LUKS, which splits at 1 MiB.
- To shut out every sharer that was writing makes each restart an outage of all busy guests.
- One keeper everywhere needs `KillMode=process`, which would leave a reload's successor running after a `restart`.

**Cost.** Such a sharer waits for a stopped gateway without a limit. One that was writing is shut out by `systemctl stop`, by the end of the gateway's container, or if one of its reads outlasts the 5 s. Nothing changes on the data path but two stores of a flag and a time.

**What is left.** A crash, or `resize --reconnect`, can still fall between two pieces. So can a stop that loses the connection of a QEMU which has been frozen there for over a second. Each takes `werror=stop` and a short `reconnect-delay`. The store of descriptors was tried against a stand-in for systemd only.

**Test.** `a_sharer_that_is_writing_keeps_its_connection_through_a_restart_or_is_shut_out`.
