# Winning space back, and a search of full clusters

## The problem

The manager counted garbage as data. So a thin volume kept every part that it had ever filled, and a neighbour got ENOSPC on disks that were mostly garbage. Nobody cleaned an idle volume, and a shared one never gave anything back.

## The choices

Only the last of each table was built.

| how the manager knows the live data | verdict |
|---|---|
| The steward takes a census of every volume | It reads every index, mostly for nothing. |
| The hint in the index's root | Chosen. A liar can falsify it only to keep space that it could have filled. A round that gains nothing is not repeated for a minute. |

| how garbage goes | verdict |
|---|---|
| The quota falls, and the holder copes | A holder that writes nothing never cleans. |
| The steward takes the volume | It pauses the guest for the whole cleaning. |
| A demand to clean, and then a new log | Chosen. The steward meets it for idle volumes, and each close for shared ones. |

| a member that claims a tiny disk | verdict |
|---|---|
| It is believed | One liar stops all new blocks. |
| Each group ignores its f tightest members | Every full cluster of unequal disks would lose its margin. Groups with one small member would also fill two, and stop a group that has both. |
| At most f in the whole cluster are ignored, if they have under half the disk of all others | Chosen. A liar can still halve a cluster of exactly n servers. |

| a proposal that a crash has left | verdict |
|---|---|
| No quota rises until every log has been asked | One log without a quorum stops all growth. |
| The database has the proposal's space first | Chosen. It costs one more transaction when a record takes more. |

A lone holder gets 512 MiB ahead, whatever its size, and commits when it has used half of its room. A 64 MiB volume then takes at least 256 MiB with no manager, where it took 11. More would be allocated on every laptop.

No commit may pass its quota, a closer skips notices that would, and no rebuild does. A holder that is starved by a false size of the index halves that reserve at each refusal. Bounding a commit by its runs does not work, since one run can set off a cascade of deltas.

## The search

The manager's tests already ran the real manager, steward, members and holders with no I/O. So the search went there, with disks that fill and take time, and the simulator keeps its thin manager. A seed takes 5 to 10 s.

| finding | by | cure |
|---|---|---|
| New blocks that were queued while the holder left its log filled the reserves of a lowered quota, for good. | 3 of about 200 seeds | They are judged again under each new log, and only their holes are refused. |
| An empty shared volume in a full cluster neither refused a write nor ended a trim. | 1 of 24 seeds | A log without room refuses holes, and a trim of holes needs no entry. |
| A shared volume was closed for ever, since each close took back what the last had given up. | 5 of 24 seeds | A round's gain is measured from its start. |
| Shared volumes took the closers' reserve for new blocks, and their closes waited for other tenants. | reading | They borrow only what their data needs, and never wait. |
| A server that was written past had no room to help a close beside a dead one. | the check of the promises | It keeps its last eighth for closers. |

The search has only 4+2, no lying holders, and no snapshots.
