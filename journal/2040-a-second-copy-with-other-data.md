# 2040: A second copy with other data

**Found** by an independent test of the clients, by a model. A sharer's gateway crashed, its guest touched a page that was being written, and QEMU's second copy undid another sharer's acknowledged write.

**Cause.** The ledger knew a write by a hash of its first 4 KiB. QEMU sends both copies from the guest's memory. Every earlier test sent from a fixed buffer.

**Fix.** A write to the place of one whose reply may be missing is refused, whatever its data. The hash stays, but only to refuse more.

| option | verdict |
|---|---|
| Hash one sector | The guest can change that too. |
| The place alone, for all connections | A client with two connections could not overwrite its own blocks. |
| The place alone for lost connections, and the hash for open ones | After a cut, the gateway still takes the old connection for open. |
| The place alone, and a refusal uses the entry up | A new write to that place could use it up ahead of the second copy, which the old rule caught. |
| The place alone until the kernel shows the reply taken, and the hash afterwards | Chosen. A write waits for that news, since TCP delays its acknowledgments. |

A refusal that a flush has followed now also goes by place, since a third copy may differ from the second. A guest that only writes one place and flushes is therefore refused until it reads there.
Refusing only one changed copy, or only until another write, would each have let a later copy through.

**Cost.** `sharer_writes_anew.py` has an idle QEMU write its last 16 places anew. These are its errors, in one run each:

| | before | after |
|---|---|---|
| Unix socket, clean restart, equal data | 16 | 0 |
| Unix socket, restart or crash, other data | 0 | 0 |
| Unix socket, crash, equal data | 16 | 16 |
| TCP, clean restart, other data | 0 | 16 |
| TCP, clean restart, equal data | 16 | 16 |

A sharer's direct connection makes two more system calls in each turn that has a reply untaken. That was not timed. The ledger has a new format.

**The judges.** The lab's loads send no write again, and no gateway can tell their new write from a changed copy. So the judges cannot excuse only real copies. They apply the documented rule:
one error for each lost connection and place, among that connection's last 256 writes. `sharer_writes_anew.py` has the strict form, with three expected failures.

**A second fix.** With `behind_proxy = false`, a changed copy still passed if the client's host had acknowledged the first reply, and the client gave up without reading it. So an acknowledgment no longer counts.
For a TCP client on the gateway's own host, the kernel's `sock_diag` shows what it has read. Any other may lack its replies, like one behind a proxy.
The cost is that a remote sharer with several connections, against the advice, gets one EIO where it overwrites another connection's last writes. A local one makes four more system calls for each look, which was not timed.

**Still open.** A changed third copy passes if a QEMU with `werror=stop` is saved and restored, as any does after a migration ([journal 2441](2441-an-attempt-to-refute-no-cure.md)).

**Tests:** `a_second_copy_is_refused_whatever_its_data_and_its_retry_is_made`, `session_tests/sharers.rs`, and `sharer_repeats_a_write.py closed changed`, `open changed` and `merged changed`.
