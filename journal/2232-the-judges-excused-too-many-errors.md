# 2232: The judges excused too many of a sharer's errors

**Found** by an independent test of writes, by a model. It planted a record in which a sharer got EIO an hour after another connection, open and idle, had written the same place. The judges passed it.

**Cause.** Since [2040](2040-a-second-copy-with-other-data.md), a new write may be refused at a place that a lost connection has written. But the judges did not know which connections were lost.
Those in Python took any connection without a later write for lost, and those in Rust any that had ended, even with `NBD_CMD_DISC`. Torture's calm volume had gained that excuse too.
And the harness's `abandon` sent `NBD_CMD_DISC` for an idle client, so that it played no bare hang-up.

**Fix.** The clients note how each connection of a sharer ends. It has *disconnected* if it sent `NBD_CMD_DISC`, and the gateway then hung up without a reset. Any other end is a loss.
Only a loss excuses an error for data, once at each place among that connection's last 256 writes, and not if any later request of that connection has succeeded. The calm volume has no excuse, and `abandon` sends nothing.

To send `NBD_CMD_DISC` is not enough: the next fault may kill a gateway that has yet to read it. So the clients await the hang-up.
A sharer's passes in lab/audit and lab/promises now end in that way, since their bare hang-ups would excuse errors in the next pass. The loads there still hang up bare.

One rule became wider. A gateway that has stopped serving a connection still answers the writes in hand, and those answers make it forget nothing. So only the answers before a connection's last successful request count towards the 256.

**What they still excuse,** though their clients have sent none of these writes again:

| EIO for | why |
|---|---|
| New data where a lost connection has written, even if that write was answered | The gateway cannot tell it from a changed copy. The record lacks what it knew: which replies the kernel had shown as read, and which reused cookies it had seen. |
| The same, if the client learns of the loss only after the error | A loss is noticed late. In Python it must be noted within 30 s of the error, or of the end of the calls then in flight. In Rust there is no limit, but those loads are never idle. |
| Zeros or a trim that equal those of another connection, which is open or lost | The gateway refuses equal contents on any two connections, since after a cut the old one seems open. |
| In torture, a write that covers a refused one after a flush, and equal zeros after that connection has disconnected | It may be the third copy from a QEMU with `werror=stop`. |

They do not excuse the EIO after ENOSPC and a flush, after a reply has lain untaken for 10 s, or beside an open connection behind a proxy. Their loads play none of those.

**Also.** `strict.py` charged a record that was not linearizable only to the promises of its part of the audit, to P23 after power cuts, or to P3 for junk. It now counts against P1 and P2 in every run.

**Tests:** the sharers' records in `lab/audit/planted.py` and in the control of `lab/promises`, `a_connection_that_has_disconnected_excuses_nothing`, and `a_connection_that_is_idle_until_it_disconnects_excuses_no_data`.
