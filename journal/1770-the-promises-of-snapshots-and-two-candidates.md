# The promises of snapshots, and the checks of two candidates

Snapshots, clones, differences and tenants added P64 to P82, and two builds were checked as candidates for replacing the first engine. The author wrote none of the product.
The machine's load was 110 to 280 on 32 cores. No record of the two candidates has a wrong answer or a lost write, but neither check was clean.

## Judging a snapshot

| option | what it sees |
|---|---|
| Stop the guest, take a snapshot, and compare | Nothing about writes in flight. |
| Count it as one read of each block, within the command's interval | Lost and late writes, but not blocks that are of different moments. |
| **The same, with the interval beginning at the start of the snapshot's newest write** | Chosen. That is crash-consistency, and needs no second search. |

A clone or a rollback is a new volume to which the snapshot has been written. A trim leaves no name, so it does not narrow the interval.

## The whole runs

| build | arguments | result |
|---|---|---|
| a trial, before 0bc42f08 | `--with-audit --seed 3115665347` | **`audit-abuse` recorded a history that was not linearizable,** which 0bc42f08 fixed. **`round_trips` broke P14.** |
| f6d120f3 | `--with-audit --jobs 6 --seed 1686898763` | 90 runs, 966,000 calls. **`audit-abuse` failed,** which prints as P31, P57 and P62. |
| f6d120f3 | `audit-abuse` ten times, unchanged | All passed, with 371,000 calls. The seeds were 3191378413, 2942316492, 3922213815, 2341885682, 3696310436, 2947923367, 3965273080, 4205659014, 1354370065 and 2565464506. |
| f6d120f3 | the ten other runs of `all.py` | 326,000 calls. **`planted` failed.** |
| f6d120f3 | `slow_links`, twice | **Broke P7 both times,** which ended this candidate. |
| c7969a9f | `--with-audit --jobs 9 --seed 1073962028` | 105 runs, 984,000 calls. **`restored_snapshots`, `audit-disks` and `audit-chores` failed.** |
| c7969a9f | the ten other runs of `all.py` | 309,000 calls. **`lies` failed,** with the seed 1803615163. |

## The runs of the new stories

These builds were of the `dev` profile.

| build | seed | what was played | result |
|---|---|---|---|
| ac5b15f9 | 2899843847 | ten runs, `--minutes 0.4` | One was lost: the shell that had started it ended, and its paused servers got SIGHUP. |
| ac5b15f9 | 3093760994 | `tenants`, and its control | The story was wrong. It repeated a refused request, which may then act. |
| 17fe0909 | 1270586806 | all eleven | `differences` was wrong twice. Its snapshots did not fit disks of 32 MiB, which now have 48, and its judge forgot what a rollback changes. |
| ea0315ae | 1270586806 | that one, two others and a control | Passed. |
| d1b13cbc | 908140087 | all eleven, `--minutes 4` | **Reads hung, and an export left its attachment.** Both runs passed at c7969a9f, which has the fixes. |
| dea74be5 | 3431351676 | all eleven, `--minutes 1` | Passed. |
| ea0315ae, c7969a9f | 3670394698, 2409707857 | `--short` | Passed, in 35 s. |
| c7969a9f | 807811950; 1, 5, 7 | `slow_links`; the same beside a silent, a stuttering and a corrupt server | Passed. |

## What was wrong in the product

| what happened | cause | at c7969a9f |
|---|---|---|
| Some 65 snapshots were read at once, and 800 reads never ended. On slow links, 541 to 582 of 768 reads of plain volumes hung. The first engine answered all, in 147 s. | After 5 s a read was given up and begun again, so a queue of that depth never drained. | Fixed: all end in 21 s. |
| An export succeeded as the manager restarted, and `snap rm` was refused 18 s later. | It tried only once to end its attachment. | Fixed. |
| A guest lost its attachment when the manager returned on an old copy. | By reading: the copy's wish for a rollback refuses claims before the volume's log has been checked. `claim_after_a_rollback` showed it at its first try, with the seed 56340106. | Open. |
| A scrub mended six pages of a journal, and reported no damage. | Only parts and live rows are counted. The test sees that when its 30 other flips all miss, in about one run of 25. | Open. |
| A liar was not named. | A gateway logged an accusation after 25 s, and the manager logged none. An accusation is sent only once, perhaps here on a link from before the manager's restart. | Open. |

In `audit-chores`, writes under a rate limit took 12.1 s where 12 s are allowed. That phase alone then took 9.9 to 10.0 s, eight times with each candidate. The test is unchanged.

## What was wrong in the checks

- **`round_trips`** slows a round to half a second, so a shared log's periodic close met one write of eight. The count of 8 was only the story's cap. Such a write takes 2 to 5 rounds, or 11, as 4 of 27 did.
  The first guess, from the protocol, was 8, and the other three are unexplained. It now has a measured limit of 12, and closes may come once in 30 s. Reads have no such allowance, so a close that meets them may still fail the story.
- **"Full disks lose nothing"** gave 20 s for reading 448 MiB, and so failed two whole checks without comparing the data. Nine trials without the limit read everything correctly in 9.8 to 20.1 s, at a steady pace. Each 32 MiB now has 10 s.
- **`planted`** recorded its toy server for 3 s, and saw no torn block. Twelve recordings of 2,500 calls showed 6 to 14 each, so it now waits for that many calls. The failed record was not kept.
