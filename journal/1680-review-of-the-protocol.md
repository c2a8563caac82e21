# A review of the protocol

The aim was a failing test. All findings but 7 came from reading, and each has a test that fails without its fix. Most lay where two late rules met, and none in the rules that the model has.

## Findings

| | what happened | cause | fix |
|---|---|---|---|
| 1 | An acknowledged write was lost, beside one liar. | A holder takes newer records of groups from servers, and so without the fence that came before them. Its closer did not know the joiner, and found the certificate one receipt short. | A closer that meets a later seat asks the manager first. |
| 2 | A sharer voided another's grant for good. | A replaced process's id goes into the list of ended attachments, and the process chose that id. | Those ids have the highest bit set. |
| 3 | After `remove --force`, an acknowledged write was lost. | The record only counted the lost members. A liar that had been given up filled the smaller quorum, in place of a slow survivor. | The record names them, and their answers do not count. |
| 4 | After `remove --force`, a revision was signed twice, with no liar. | The same, with a blank disk and a restored manager. | The same. |
| 5 | A detached volume was stuck for good after two deaths and a manager's restart. | Every start asks q members, and an idle log could have no lost members. | That exception is deleted. |
| 6 | A holder failed its writes, beside servers that lied in turn. | Their refusals `Revoked` added up over the process's life. | They count within one round. |
| 7 | The simulator overflowed a stack of 2 MiB when `Round` grew by three words. | `first` was an `async fn`, which keeps each future twice, so each nested race doubled a holder's future. The largest frame was 944 KiB in the dev profile. | `first` is a combinator. No task's frame now reaches 64 KiB. |
| 8 | Beside a dead member, a shared write or a ballot waited for a server that had stopped lying. | It was not asked again after a false timestamp or tag, or a well signed vote for a false catalog. | It is. |
| 9 | In a full cluster, a deposed holder repeated a merged block after a later write to it, which would undo that write. The test shows the order, and plays no cluster. | The repeat joined the writes that wait for a verdict on space, at their end. | Those go back into the queue first. |

## Options

For 1, a holder could have been kept from signing up a member that it knows only from a server. But it could then not write while the manager is away, which is what that rule is for. A closer could also ask the manager in every close, which costs each takeover a call.

Naming the lost members could have brought a stall: they come back, the admin calls the removal off, and a third dies. So the set follows the admin's word, and is cleared once q members speak again. Accepting either q answers or those of all the rest would have needed no clearing, but two counts in three places.

A member that says it lacks certificates, after it has been sent them all, is not asked again in that ballot. That request is the largest, and a liar must not have it sent without end. A server that tells this lie and then reforms, beside a dead member, holds the commit up until the next ballot.

## Attempts that found nothing

- 13 further scripts of shared mode, with 1,000 seeds each: late openings and commits while the mode goes back and forth, a restore during a change of mode, a replacement during a close, a resting standby that crashes, and a reader of a log without room beside a new writer.
- A check of a log that waits for two dead members, after a restore or with a fence due, ends once they are given up.
- By reading alone: repeated writes after an exclusive writer's shared log, with twins and takeovers; equal stamps, and stamps beside growth; merged sectors across a deposition; reads while a commit for a new log is stored; an abandoned member's receipts; a closer's limits against a correct holder's; what one liar can do to a shared read.

One pause was found by reading, and not played. An opening that a writer has given up can land later, if a reader comes and goes meanwhile. A write that it interrupts then waits until the steward deposes that user, after `holder_grace`.

## What the safety argument had wrong

- "An entry cannot be acknowledged after q members are fenced." It can, since acknowledgements may be late. It is kept all the same.
- It did not say why a correct holder's notice is never skipped. Finding 1 lay in that gap.
- Admission does not silence a blank disk towards a starting manager.
- "Clocks may be wrong" does not hold for a restored manager, whose term comes from its clock.
- A member that is given up counts as faulty, and shared mode is linearizable by sector.
