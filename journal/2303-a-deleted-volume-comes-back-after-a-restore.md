# 2303: A deleted volume comes back after a restore

**Found by** an independent test of the manager and its restores, by a model.

**How it showed.** After the back-up, a volume was deleted, and then all disks or all servers were replaced one by one. The restore listed the volume again, its old URI opened, and reads hung.

**Cause.** Only the disks that had the volume kept its deletion. The new ones vouched for the back-up's record ([2012](2012-blank-disks-vouch-for-a-back-up.md)).

**Fix.** The members of a volume's first group keep its deletion for good, and a joiner is sent it. Each report has a digest of the deletions that the server keeps. If that differs from the manager's on a new link, each side sends all that it has.
No stored format changes, and a cluster that is upgraded gives its newer disks what they lack.

| option | verdict |
|---|---|
| Keep deletions on all servers, as revocations | Each new link would carry every deletion that there has ever been. |
| Sign ranges of deleted ids | A range could cover a live volume of which an old state knows nothing. |
| Only the fix of 2012 | The volume would stay listed, and `resume` would need `--force`. |

**Cost.** A new disk is sent one record for each deleted volume of its groups. After a restore, a server whose groups have had a deletion since the back-up shows all of theirs, 64 in a report. That was not measured at scale.

**Tests.** `lost_managers.rs`, and the finder's script, also with `refresh`.
