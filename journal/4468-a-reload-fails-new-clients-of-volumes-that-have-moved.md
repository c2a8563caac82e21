# 4468: A reload fails new clients of volumes that have moved

**This bug is open.** No fix was tried.

**Found by** an independent test of the gateway, by a model. In a plain reload with 60 volumes, the gateway hung up on 30 to 44 new TLS clients at their first write. New clients of a shared volume were refused as shut out. And beside one paused guest, other volumes' new clients waited up to 16 s for their first read.

**The cause** (only read, and not proved). The old gateway negotiates with new clients of a volume that has moved, from state that froze at the move, and passes them on later. It gives them all the same time of greeting, so only the first may write, and its old table takes a moved sharer's unread reply for a shut-out. While it waits for a paused guest, it passes nobody on.

**The proposed fix.** Pass such a connection on unanswered as soon as it names the volume, with the time of its greeting, in a loop that waits for nothing else. That changes the format between gateways.

**The test.** `a_tls_client_that_connects_during_a_reload_cannot_write.py`, `a_reload_refuses_new_sharers_as_shut_out.py` and `a_paused_guest_stalls_new_clients_of_other_volumes_in_a_reload.py`, in `lab/reproducers/finds/open/`.

In one of nine further plays a new client was not refused, but had its connection reset at its first read. The script counts that too.
