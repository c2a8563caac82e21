# 1660: What a copy of the manager's state may trust

[1581](1581-a-review-of-the-second-manager.md) left an old copy that could sign two records under one revision. A restore also lost names and shared attachments, an empty database could not resume, and
S2, N1301, N1311, N1313 and N1480 were open. Only the chosen option of each table was built. The tests are `rights.rs`, `restores.rs` and `doubts.rs` in the manager's `tests/decisions`.

## Two records under one revision

| option | verdict |
|---|---|
| A term's first record waits half a second for q members, and then makes do with 2f+1 | The bug: two sets of 2f+1 need not meet. |
| Store each proposal at q members | Every fence would stall beside 2f dead servers. |
| Every term asks q members, as a restore does | Chosen. It deletes the second kind of inquiry. A fence stalls beside 2f dead servers only if the manager has started since they died. |

The check now begins at the start, for 1,024 volumes each half second, so that servers which die later cost nothing.

A proposal that one member has stored could lie there for months, and a later term would sign it: a deletion that had failed long before. A record that changes nothing would use the revision up, at the
cost of one for each volume at each start. Instead the database notes the last term that has checked every log, and older proposals are ignored. A back-up from before that term can still revive one.

## Revoked admins

The old tests start a manager on a copy without telling it. In two of them it hears every server that it knows, so no rule over its state and its messages can tell that from a restart. Five rounds of
rules in the first engine had tried.

| option | verdict |
|---|---|
| Every start waits for the servers | `status` would fail just when it is needed, and the two tests would still fail. |
| A counter in a file outside `data_dir` | The unit may write nowhere else, and whole machines are copied too. |
| The birth time of a file, which no program can copy | Chosen. Each start makes a new file, so a database that is copied in alone is noticed too, if it is from an earlier start. |

A copy is not made to recover, since it may be the newest state, moved to another disk. It is *doubted*, as is every restore: its admins wait until m members of most of its groups have shown their
revocations, and its names wait for `confirm`. Groups that are founded meanwhile do not count. That one stored rule replaces the first engine's six. Its price is that a cluster which has never had a volume
needs `--manager-key` after a restore.

A snapshot of a disk or of etcd keeps birth times. It is trusted until a server shows a later record, so the five bugs end for back-ups and copied directories, and four of them not for snapshots.

N1480 needed no rule. A new key replaces the old one as any member is replaced, and a server whose only known key is revoked is replaced altogether.

## What is relearned, and from whom

| fact | kept in | why there |
|---|---|---|
| A volume's name | its record | A grant knew only the names of attached volumes. A name that two records bear means neither. |
| A server's id, name and rack | a signed file on its disk | A log names no keys, so a member that is in no group could not be found at all. |
| An attachment | a MAC that its host gets with the list | A signature for each of 2,048 attachments at each watch would cost too much. The record already lists the attachments that have ended. |

A host claims only what vanishes from its list, so an ordinary detach costs one more round trip, and a watch nothing. The rule that forgot a holder whenever the generation had moved is gone.

## The database's syncs

Each transaction took four: redb's, the copy of its header, and both again for an empty commit, without which rot in the last commit silently undoes it. A lost record is now only an old copy, which is
safe. So a transaction of records alone skips the empty commit, and takes two. The time was not measured again. The header's copy stays, since power cuts did garble that sector.

## Wrong guesses

- That a forgotten server need be taken back only during a recovery. One that was away until `resume` kept its volumes hidden for good.
- That every unknown revocation should begin a recovery. After `resume --force`, each returning server then began another.
