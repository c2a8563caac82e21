# 0542. N542: a replaced manager that still ran handed out lost records

**How it showed.** In the manager's own tests. A manager signs a move that no server hears of, and is replaced by one on an old copy, to which the servers promise to take no lost record. The first manager is then back. It sees their proof and
recovers, but sent them the move all the same, and they took it, since it came from a manager. The second would sign the group's next record without the joiner, whose tags writers had counted.

**Cause.** The promise of [a term](0113-every-start-is-a-term.md) binds only what a server takes from peers and clients.

**Fix.** A recovering manager sends no records. That is enough, since a manager looks at a server's proof before it responds, and a proof of a later or a rival term always begins a recovery. If the admin lets it resume, it begins a term of its own, and then the other one recovers.

**Test.** `a_replaced_manager_that_still_runs_hands_out_no_lost_move`, which fails without the fix.

**Cost.** A server that has missed a record, or has lost its disk, catches up only after `manager resume`. `a_server_with_an_empty_disk_learns_its_groups_while_the_manager_recovers` is expected to fail.
A record that 3f+1 members have shown could safely be sent, since any other manager must have heard of it. That was not built: the manager would have to count who has shown each record.
