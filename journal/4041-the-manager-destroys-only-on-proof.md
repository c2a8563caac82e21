# 4041: The manager destroys only on proof

**Problem.** Seven independent finds (4042 to 4048) had one shape. The manager purged a volume or deleted a snapshot on something that it did not know: a capacity of 0 that meant "never reported", a back-up's limit, its wall clock, or one node's word.
Nine places destroyed things, and each had to remember its own checks. One forgot `purgeable()`, and three wrote nothing to the audit log.

**Decision.** `destruction.rs` has the one function by which the manager destroys anything unasked. It takes a `Proof`, whose variants are the complete list of reasons, refuses a volume whose log has not vouched for it, and writes the audit line.
A server's capacity is an `Option`, so each user of it had to say what "unknown" means. Its row still has zeros for that, so no format changes.

| option | why not, or why |
|---|---|
| Proofs that only their checking functions can construct | The checks need the quotas, the liveness and the sets, so the module would import most of the manager. The enum lists them in one place, and the callers keep them. |
| Never purge for the fill, only for a refused write | It deletes a rule. But the disks would then always be full of trash, with nothing to lend to cleaners and no room for a rebuild (3681). |
| Purge for the fill of servers that are not undersized | A liar that claims just over half a disk passes. |
| Purge for the fill only if f+1 members of a group have it, and for a credible write on any server | Chosen. |

**What stays open.** A liar that claims a little over half its disk still limits its groups (2210). A real write that it refuses gets the trash's space, since the other choice is ENOSPC.

**Also checked.** `delete_temporary` goes by a snapshot's name. Both patterns need their exact hexadecimal digits, the manager refuses the temporary one to all but its own command, and tenants cannot use the back-ups'.
An admin could type the latter (4056). It now also needs a credible write. The planner did take an unknown capacity for a full disk of size 0, and now has no claim for such a server.
