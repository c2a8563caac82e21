# The manager

**Problem.** It must never sign two things under one number, must resume every move after any restart, must not be steered by
a lying server, and must keep 600 servers and 5,000 hosts informed for next to nothing.

**One thread, one commit for each turn.** The state is in memory, in tables that note what was changed. A turn takes every
request at hand, commits once, and only then answers, so no path can forget to commit before a record leaves. The database is two
calls, load and commit, which redb has now and etcd could. A failed commit ends the process.

**No stored plan.** A queue of moves would have to be reconciled with the records after each crash. Each plan is instead worked out
from the records and the latest reports. All that is kept beside a group's record is whether its newcomer has yet been whole.

**How records reach servers.** A change number on each record, with a cursor, fails for a server that joins a group: it needs
that group's old volumes, which lie behind its cursor. So each server has a set of the records that it has yet to hear of, in
memory, and an unknown cursor gets everything, with every group that ever named the server and every deleted volume of its
groups. Those two lists are never pruned, since a disk may be of any age. The answer to a heartbeat is held for a second, or
until there is news.

**What a report can do.** It bears only on its sender. A server is dead only by its own silence, and sources are dropped only when
all n members say that they are whole, so a liar can delay a move and not hasten one. A liar that never says so holds up its groups'
moves until the admin removes it with `--force`. Accusations are shown and kept in memory, 64 for each accuser.

**When not to replace.** While more than one server in twenty (at least two) is down; and when that ends, or the manager starts
or wakes from a pause, every grace period begins again, or the last servers back from a power cut would be replaced the moment the
count fell. Nor in a group with fewer than m other members reporting: no newcomer could catch up there. A source is made a member
again, which costs its fragments, only if no other server can be and m+f members are whole.

**Measured**, on real sockets and redb, with 600 threads that only report, in the test profile on a machine with a load of over
100 on 32 cores. It was one run of a throwaway program, so these are rough:

| | |
|---|---|
| 40,000 volumes created by 8 callers | 144 s, with 96 s of the manager's CPU |
| attach, then connect and open; 5,000 of them by 8 callers | p50 38 ms, p99 71 ms |
| idle, with 600 servers and 5,000 watching clients | 3.0% of a core |
| `status`; listing 40,000 volumes | 14 ms; 117 ms |

**Wrong guess.** The first test of the limit killed three of nine servers, restarted one, and expected the other two to be replaced.
In the two groups that had all three, the restarted server found three peers where it needs m = 4, and waited, as the protocol
says it must; the manager rightly left those groups alone and called them unavailable. The test now pauses the third server.
So a group that has lost 2f members for good does not survive the restart of another.
