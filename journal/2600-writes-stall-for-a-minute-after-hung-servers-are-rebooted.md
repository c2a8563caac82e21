# 2600: Writes stall for a minute after hung servers are rebooted

**Found by** an independent check of clients' records, by a model, on real processes.

**How it showed.** Two servers hung, and were restarted with no reset getting out. A guest's write waited for 59 s after all servers were up (P9, P22).

**Cause.** The gateway had dialled the hung servers again, and their kernels had taken its first message. Such a link sends nothing more, and its first keepalive was due after 120 s. So only `handshake_timeout` ended it.

**Fix.** A link is probed every few seconds until its handshake has ended. A rebooted host answers with a reset, and a busy server keeps its whole minute, since its kernel answers the probes.

**Cost.** A few more system calls for each link.

**Test.** `lab/reproducers/finds/suspects/writes_stall_for_a_minute_after_hung_servers_are_rebooted.py`.
