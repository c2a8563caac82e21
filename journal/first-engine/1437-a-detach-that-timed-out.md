# 1437. A `volume detach` that timed out once on a very busy machine

**No bug was found, and nothing has changed.** At a load of 196, `control_plane.py old-copy-forgets-writer` failed once. `volume detach`, just after `manager resume`, said that the manager did not answer in time. The manager's log was not kept.

**By reading.** After a recovery the manager holds a request for 4 s at most, until the servers have promised the new term. The other holds wait for servers that have not reported since the start, and all six had.
The command waits for 15 s for each response. It repeats the questions that follow the change until its `--wait` is over, but with only one manager it does not repeat the change itself.

**By experiment.** The case passed 40 times of 40 at a load of about 130, and the command always took 0.1 s. Then the manager was slowed just before the command:

| The manager | The command |
|---|---|
| takes 0.3, 0.6, 1 or 1.5 s for each sync | succeeds after 2.5, 4.9, 8.1 or 12.1 s, which is two commits of four syncs |
| takes 2 s for each sync | fails with the same message after 88 s, during which the manager never stops committing |
| takes 4 s for each sync | fails with the same message after 15 s |
| is paused for 10 s | is refused, since too few servers have reported in the new term |
| is paused for 20 s | fails with the same message after 15 s |

So the likely cause is that the shared disk stood still. That is not proved, but at about the same time the manager of an unrelated cluster on that machine was silent for 10 s and then for 7 s. The command reported no success, so no promise was broken.

**A like case.** In one run of the CI beside several builds and searches, etcd answered nothing for 5 s in `a_commit_far_over_the_limits_of_etcd_is_all_or_nothing`, and the commit rightly reported that. The kernel said that all tasks had lately
waited for the disk a tenth of the time. That cause is not proved either, and the test is unchanged.
