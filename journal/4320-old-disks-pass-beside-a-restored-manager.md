# 4320: Old disks pass beside a restored manager

**Open.** Release 0.3.0 has it too.

**Found by** an independent test of the disks' fixes, by a model, on real processes.

**How it showed.** After the manager's back-up, three of six disks were replaced in turn, or copied. The manager was restored, and the three servers started on their former disks.
All were admitted unmarked, the health was `ok`, and twelve writes were acknowledged. With the true disks back, none of those could be read (P1, P67). With two old disks the script held.

**Cause.** A disk is judged by the manager's standing of its server ([4000](4000-a-group-signs-with-at-most-f-changed-disks.md)), and nobody else keeps that.
A restored manager has the back-up's, so every disk that is at or past the back-up's position passes.

## What was tried

The other servers have newer records than an old disk, so we took those as the evidence.

| attempt | result in the manager's simulated world |
|---|---|
| During a recovery, a starting disk counts as changed if its record of a volume is older than the one before the holder's last commit (e9be578d). | It changed nothing. The requests of a host, or of the recovery itself, show the newest record to a server before its first report is taken. |
| The same, and a server reports the revisions with which it started until it is admitted (32ce2311). | The old disks were kept out, and no write was acknowledged. But true disks were kept out too. |

A revision proves nothing. A record needs only 2f+1 members of the log, and a commit that changes no catalog needs no votes. So two servers that were down during three snapshots look just like old disks,
and would have needed `accept-disk` after an ordinary restore. The evidence also ends with the run: a server that has been shown the newest record and restarts has none. Neither attempt was played on real processes.

## What is left to try

- **Missed votes.** A member that is shown a catalog which is neither that of its record nor the one that it voted for has missed a commit. With true disks, at most f members of a group have missed the last one, so more than f prove old disks.
  The member must store that fact until it is admitted, and report it, which takes a format. The manager must count it in each group by itself, and count no unheard server.
  It cannot see a disk that lacks only entries of a log, since those look like writes that were never acknowledged.
- **Standings on the servers.** The manager signs each server's tenure and position, the other servers keep that, and a recovery relearns it before it admits a new run. That would see all that an ordinary start sees.
  It takes a format, and a restored manager would admit nobody until enough servers have reported.

**Tests.** `a_restored_manager_keeps_out_disks_that_were_replaced_after_its_back_up` and `a_restored_manager_keeps_out_copies_that_were_made_after_its_back_up` are expected to fail.
`a_restored_manager_admits_true_disks_that_start_beside_it` is their control. A fix must keep `true_disks_that_have_missed_commits_need_no_admins_word_after_a_restore`, which the second attempt failed.
