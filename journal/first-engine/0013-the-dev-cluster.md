# The dev cluster: addresses and pids

**Problem.** Tests and torture run many clusters at once on one machine, kill their nodes, and start them again on
their old addresses. Two things must then hold: a node's address is still free when it comes back, and a pid that
`dev ps` prints, or that `dev down` signals, is that node and no other. The options were not built, only
weighed against what Linux guarantees.

| where nodes listen | |
|---|---|
| ports that the kernel picks | they come from the range for outgoing connections (32768 to 60999), so any connection may take one while its node is down |
| a random block of low ports on 127.0.0.1 | about 20,000 ports hold only 30 clusters of 600, and a stopped cluster's block looks free |
| a network namespace for each cluster | needs privileges, and QEMU and fio would have to be inside it |
| fixed low ports on a random 127.x.y.z | chosen: 16 million addresses that need no set-up, and no port in the kernel's range |

Only NBD stays on 127.0.0.1, where people expect it. Tests reserve that port by binding an abstract Unix socket named
after it, which the kernel frees even if the test is killed.

| how a process is known | |
|---|---|
| a bare pid file | after a reboot, or once pids wrap, it names a stranger |
| a lock that the node holds | right about death, but a signal can still reach a successor between the check and the kill |
| a supervisor process | one more thing to kill, and `kill -9` of everything must be recoverable |
| pid, start time and boot id, checked after opening a pidfd | chosen: signals go through the pidfd, so they cannot reach a successor |

A process that has been sent SIGKILL exists, and holds its port and its lock, until its last thread has left the
kernel, which a sync can delay. A script that runs `kill -9` and then `dev start` must see it as stopped, and must not
start its successor too soon. So a pending SIGKILL counts as stopped, and `start` waits on the pidfd, which becomes
readable only when every thread is gone.

**One refusal.** `dev start` takes a missing server directory for an empty disk, but refuses to start a manager whose
directory is gone: it would sign again the volume ids and generations that the servers have already seen.

**Measured**, once, with the `dev` profile on 8 cores of a machine with a load of about 150: 600 servers were
ready in 16 s and stopped in 0.2 s. Idle, with one volume in 8 groups, the 602 processes took 0.24 of a core in all, and
a server about 10 MB of memory and 3 MB of disk.
