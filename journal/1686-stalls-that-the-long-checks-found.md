# Stalls that the long checks found

All times are of `dev` builds, at a load of 130 to 230 on 32 cores, and from one run each.

## A demand that outlives its manager

A holder stopped serving once it was told to leave its log or to share its volume, and the last sharer once it was told that it was alone. If the manager had died since, the guest waited for another.

| option | verdict |
|---|---|
| Give up after a timeout | Unsafe once the commit is sent, since it may have landed. |
| Ask the manager before stopping | Chosen for changes of mode, which cannot be undone. A manager that dies during that commit or close still pauses the guest. |
| Ask just before sending the commit, and else keep the log | Chosen for new logs. No vote covers what follows a commit. The pause grows by one call. |

A holder never stays twice in a row, or a slow manager would never get its way. Torture no longer takes a demand as an excuse. It excused 36 of 155 volumes, and 27 of 65 before, under another mix of faults.
The busy shared volume changes logs so often that it can still be excused without having waited.

## One emptied member beside a dead one

That log needed `server remove --force`. But a member that has forgotten is one of the f, so the other four have every acknowledged entry. The manager now does without both after 15 s.
The price is slack: a liar beside those two could then hide a write.

## A deposed holder that cannot close

A rerun showed that `successions` with the seed 2576788024 still stalled. Its holder could not reach three of eight servers, and fenced its readers' log again after each deposition.
A story shows how: it reaches a quorum of the log, but not of a group. It now needs both. The run then passed, and its slowest call took 31 s.

## 5,000 writers on 16 blocks

| log | manager | calls a second | slowest | reads in two rounds |
|---|---|--:|--:|--:|
| 1 MiB | up | 610 | 36 s | 100% |
| 1 MiB | dead | 3,973 | 10 s | 98.7%, which fails |
| 8 KiB for each writer | dead | 3,977 | 7 s | 99.997% |

All three were linearizable. The writes in flight did not fit in the small log. The simulator's test had missed that, since it gave itself 32 MiB.

## The long search

| seeds | cause |
|---|---|
| 2047906488, 2047914656 | The judge took a process that had only asked for records for a deposed holder, and cut off its queued writes. |
| 2047934504, 2048027948 | A joiner's rows went back to before it joined, and it discarded sound pieces. It now waits for its admission. |
| 1002047900280 | A trim of 8 PiB in a log without room looked at 4 GiB in each round. |
| 1003597330994 | A slow read went on below its candidate, and found a backdated entry of a liar that had been attached meanwhile. Later reads rightly returned a correct write from before that attachment. The judge dated a liar's write from its attachment, and now also from the start of a read that returns it. |

## A departed client's write, while space is won back

It waited inside the volume, where the gateway could not give it up, and the next connection waited for it. Refusing every such write at once would give ENOSPC on disks that have room. So the gateway withdraws only those whose clients have gone.
A write that was already queued when its quota fell is not withdrawn.

## What is open

**Room for write-backs.** An entry that counts is at 2f correct members, so all such entries take up to 2.5 times the writers' room. Writers have three quarters of the log.

| option | why not |
|---|---|
| Give writers two fifths | It nearly halves every shared log, and lying writers can still fill it. |
| Let write-backs pass the quota | No server has promised that space. |
| Pass over an entry that 2f+1 members refuse | It leaves the case of f+1 refusals. |
