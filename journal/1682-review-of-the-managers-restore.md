# 1682: A review of the manager's restore

A reader who had written none of it read the manager, `control`'s claims and the ledger, with a failing test as the aim. The quotas, the placement, the web page and etcd's client were not read.
The tests are in the manager's `tests/decisions`, above all `claims.rs` and the random search `histories.rs`.

## Fixed

| finding | cause | fix |
|---|---|---|
| A running sharer was fenced by a prompt `resume` | Its claim came before the log's check, and was repeated only at its next watch. | The claim is kept, and judged with the check. |
| The same, if it found the manager 2 s after the servers did | `resume` waited only for servers. | It waits out the manager's first 4 s. |
| One sharer took the volume from another during a recovery | The back-up knew only one, so the mode was sole. | A shared log stays shared until `resume`. |
| Sharers' writes hung until `resume` | The steward did nothing during a recovery, and a shared log soon fills. | It closes the shared logs that have a known writer. |
| A lying holder undid a standby's takeover, at any time after a restore | The record's user was believed with a proof of any age, and a host can begin an epoch of grants by itself. | A proof names its generation. |
| A copied directory took a used token, and obeyed a removed admin | Only a recovery voided those. | A copy does too. Revoking removed admins would have missed one that removes itself. |
| After a restore the cluster was unavailable for good, or began a second recovery | Groups were shown only with volumes, so an empty one kept its old members. The search found this. | Servers show their empty groups. |
| Any key could begin a recovery after each `resume` | A record whose groups are withheld proves the state old, and is never adopted. | It counts for nothing if its volume is older than the last recovery. |
| A commit went to three blank disks after the manager restarted | Which disks are blank was not stored. | It is. |
| A standby delayed its holder's petitions | Its claims of a process counted as an admin's changes, and passed the queue. Only the new epoch after 64 let others in. | They wait their turn. |

## Open

A snapshot confirms the detach of a sharer that it lacks; BUGS.md names the test. A new epoch of grants at each start's first detach would end that, and costs a close.

By reading only:

- Terms and ids follow the wall clock. A manager that is restored with a clock behind its predecessor's has its proposals refused, and nothing says why.
- The health is `ok` while an idle log has only 2f+1 members up, if the others are in none of its groups. It is also `ok` while the steward cannot reach the servers.
- A member that has lost its disk still counts towards the check of a log.

## Attempts that found nothing

- 160 histories of 40 steps: no revision was signed twice, no name meant the wrong volume, and nothing panicked. They have exclusive holders only, and no liar.
- By reading: each kind of proposal that a crash can leave, against the rule that tells a restart from an old copy; a power cut at each step of marking the directory; a failover at each step of a staged
  commit in etcd; a reply before its transaction.

## The search's own mistakes

It first took three documented losses for bugs. A host without attachments is forgotten, so it now joins again. A server that has missed a restore may begin another recovery, so it resumes again.
And it opened a volume before the host's watch had brought the proof, as no gateway does. The library does, so a manager that is lost in those milliseconds loses that attachment.
