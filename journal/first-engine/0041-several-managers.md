# Several managers

**Problem.** With one manager, a dead machine means no attach and no repair until someone restores it. With several, two must never
let out different records under one number, though one is paused, cut off, or cannot tell whether its commit went through.

**Options for choosing the leader.**

| | |
|---|---|
| etcd's lease and election | The fence is "my lease's key exists". It does not order one leader's own transactions: a commit that timed out can arrive after the next. That needs a second guard, and a stream to keep the lease alive. |
| **one key that every transaction swaps** | Chosen. The head holds a random leader and a step. Comparing it is the election, the fence and the guard against a late duplicate. A commit whose answer was lost is sent again; if that fails and the head is the one it meant to write, it was made. |
| every manager active, with optimistic commits | Liveness and feeds are in memory, and each would need all servers' reports. |

The price of having no lease is a write each second to show life, and so history to compact, which the leader does.

**Stale answers.** A fenced commit does not stop a deposed leader from answering out of memory, and a stale list of attachments
makes a gateway drop a running guest. A lease by the clock would be free, but a suspended VM's clock stops. So a turn that answers
and changes nothing reads the head first. Turns batch by themselves, so that is at most one read at a time, whatever the fleet.

**Large turns.** etcd takes 128 operations and 1.5 MiB. Revoking a host can touch 4,000 rows, and a restore 100,000. Raising the
limits is a flag that an operator would forget, and rows of many entries would rewrite much for each change. So a large commit
is written aside in parts, made by one swap of the head, and then applied; the next leader finishes it. The leader is the only
writer, so it loads pages without pinning a revision, and compaction cannot fail its start. A back-up does pin one.

**The client.** `etcd-client` needs `protoc` to build, and an async runtime under a loop that blocks on its commit anyway. We need
three calls, so they go to etcd's JSON gateway through `ureq`, on the rustls that we have.

**Repeated requests.** Looking for the leader means sending again. Most requests were already harmless to repeat, but only if
nothing happened between: a second `delete` hits a new volume of that name. Each now has a random number, committed with its effect.

**Measured**, with 40,000 volumes at 8+4, 600 threads that only report, three members of etcd on one disk, and no gateways. Each
is one run of a throwaway program in the test profile, on a machine busy with other work, so they are rough.

| | first version | now |
|---|---|---|
| attach and open, after the leader gets SIGTERM | 6.7 s | 2.7 s |
| … SIGKILL; SIGSTOP | 10.1 s; 14.5 s | 8.0 s; 8.2 s |
| … after etcd's first member is killed | 0.1 s | 2.2 s; it is one or the other, most likely by whether that member led |
| attach and open, p50 (embedded: 6 ms) | 12 ms | 7 ms |
| CPU of all managers and etcd, 10 s after the start, when feeds may still run (embedded: 4% of a core) | 41% | 13% |
| `migrate`; `backup`, 8 MB (embedded: 0.2 s) | 6.8 s; 1.5 s | 5.4 s; 1.2 s |

The last row's code did not change, so it shows the noise. Not measured: 5,000 gateways that look for a new leader at once.

**Wrong guess.** A new leader took 4 s to hear its servers, and we blamed its feeding them all their records. Smaller pages gained
next to nothing. The links allowed 8 steps of a handshake in a turn, which suits a server, and here each turn waits for a commit. The
manager now takes 256. It also holds the feeds back until enough have reported, and leaves 5 ms between reads of the head.

**Teeth.** With the comparison and the read taken out, `no_two_managers_let_out_different_records_under_one_number` finds one
generation given twice, and three of the database's four tests fail.
