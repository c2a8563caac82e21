# When a host gets a key

**The problem.** A manager on an old copy of its state may lack a host's revocation. Servers can void the grant that it gives out, and nobody can void a key.

## Which answers have keys

- **All credentials.** The manager could then not answer any petition while it is in doubt, so running guests would wait for it. Or some credentials would lack keys, and each user of them would need a way to wait.
- **Only the answer to an opening.** `Find` is refused until keys may go out, and the gateway got `FindById` in place of a refresh. A volume never needs more keys than at its opening, since its ancestors only go. This was built.

## What keys wait for

| rule | what happened |
|---|---|
| As for admins: m members of *most* groups have told of their revocations. | `committed_data_outlives_all_the_servers_of_the_log` failed. With one of two groups dead, no host could open the other group's volumes after a manager's restart, and nobody can vouch for a host. |
| **m members of one of the volume's own groups.** | A revocation is confirmed only once *every* group has it, so one group is enough. It needs no state, and no block can be read from fewer members anyway. |
| The volume's log has been checked, which shows a detach. | A log with room needs q members for that. After a power cut with 2f dead servers, a gateway could no longer have opened a snapshot, against P130. This was found by reading. |
| **That, or after the grace period 4f of the log's members report no newer record.** | A confirmed detach is at 2f+1 correct members of 6f, so 4f include one. |

The last rule is weaker than the check in one case: the volume has since left that log, only 2f+1 of its members ever saw a later record, and the f+1 correct ones among those are all silent. The host in question was attached, so it has nearly always had the key already.
