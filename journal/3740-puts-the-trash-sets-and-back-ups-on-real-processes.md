# Puts, the trash, sets and back-ups on real processes

An independent test, by a model that had written none of them, tried the changes since 0eda88a1. It lost no acknowledged write, and read no wrong byte. It found three bugs, which are fixed.

## What it found

| bug | how | cure |
|---|---|---|
| A new volume pruned the back-ups of a deleted one that had had its name. With `keep_last = 2`, two back-ups of the empty namesake destroyed all the old ones. | By trying the manual's sentence that those stay. | b1ed4764 |
| A host that restarted amid a set of snapshots could write while another volume of the set was not yet pinned. Sets held `Open` back, and `ClaimAndOpen`, which was written at the same time, did not ask. | By reading. A test of the manager then showed it in one of 27 timings: the claim must wait behind the fence. 123 sets on real processes had not met that. | ee892a9d |
| `volume delete NAME=ID --purge` refused every live volume, and no deletion said that it was final. A macro returned the error before the match could see it. | In the first minutes of random commands. | 68d7e66c |

Two lesser things remain.

- A sharer fills small disks slowly. With disks of 64 MiB, 96 MiB in writes of 1 MiB took 51 s, where a holder took 1.4 s. At 0eda88a1 it was 68 s and 1.5 s. Each is one run on an overloaded machine.
- A killed back-up's snapshot stays attached for a while, and a back-up that follows at once leaves it there. It then stays until the one after that.

## What was run

All was at 4+2 on one overloaded machine, with fresh seeds. A is 8f6e1df2, B is 53f571e4, and C is b1ed4764, which has the cures.

| what | builds | calls | faults |
|---|---|--:|--:|
| `cuts.py`: plain, `--garble`, on disks of 26 to 36 MiB under more load, and `--errors` | A, A, B, C | 1,128,592 records | 76 rounds of cuts |
| torture | A, C | 1,519,558 | 320 |
| torture with `--full-disks` | A, B | 1,013,553 | 244 |
| a second fault amid the repair of the first: with sharers and restored managers, and on full disks beside liars | A, B | 1,301,420 | 173, with takeovers and readers |
| random commands under a writing guest, against a model | A, C | 46,102 | 306, of which 25 restored the manager |

The last row compared 1,905 exported images or sets of them with the guest's calls. Each had to be a prefix of those, within the command's beginning and end. That checker had no planted control.
It had 246 restores of back-ups, among them killed and rival runs, after trims, growth, rollbacks, clones, renamings and shared use, with blocks of 4 and 64 KiB. It also had 255 sets, 151 restores from the trash, and 129 generations in two chains of clones.
On disks that filled, the manager purged 17 volumes from the trash, and no write failed.

Eight stories of `strict.py` held at A: `sharers`, `late_opens`, `lost_opens`, `steward_fences`, `cut_cleanings`, `full_restart`, `full_scattered` and `clones_on_full_disks`.
By the manual, a second cluster restored a back-up exactly, a killed restore could be repeated, and damaged pieces were refused.

## The changed tests

- `lost_deletions`, `replaced_witness` and `restored_snapshots` now purge, so none of them plays the default deletion any more. Without `--purge` they hold too, at C.
- Three salvage scripts no longer write before their first server dies, and [3540](3540-a-salvage-cannot-do-without-the-index.md) says why. What they leave out is beyond the bound on faults.
- `overwrites_hang_after_a_restart_on_a_full_file_system.py` now detaches its volume while space is given back. So its holder is a fresh one, and a holder that has been writing all along is no longer tried.
- The test of a clone's greatest depth and that of the most clones went with their rules, and have successors. No other had become weaker.

## Not explained

In the run on full disks beside liars, one server ended with status 0, 4 s after its start, and logged nothing. Only SIGINT and SIGTERM lead there, and the script sends it neither. Process ids on that machine were used again within minutes, so another program's signal is likely, but that is not shown.
The run stopped there, in round 30. Its record is clean, but it lacks the last reading of every byte.

## What was not reached

Wider codes, etcd and standby managers, the trash and back-ups through the API or as a tenant, an S3 server that fails in the middle of a run, flattening for too many pins, power cuts while writes are refused for lack of room, and data of earlier releases.
