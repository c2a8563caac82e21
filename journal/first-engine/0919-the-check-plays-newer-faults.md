# 0919. The check of the promises plays the faults behind N643, N684, N741 and N742

These runs are new. [AUDIT](../docs/AUDIT.md#the-runs-at-a51b7dc) has their results. CI plays none of them.

| run | what shows that it can fail |
|---|---|
| `lost_deletions` | It breaks P55 and P56 at a51b7dc, with no liar and a plain `resume` (N910). |
| `full_restart` | It has shown N684's fences at a51b7dc, in one run of four. |
| `overtaken_commands` | Its control must find each of four commands applied twice. It stops unless it has lost the response to each change itself. |
| `liars_in_turn` | Only `control`, whose verdicts it shares. **It does not show N643:** none of the lab's lies finishes a dead write, as that bug's second liar or lying reader does. |
| `replaced_witness` | Its verdicts are those of `unheard_deletion`. **It does not show N741** at a51b7dc: the manager had found the deletion before its first forced `resume`. |
| `steward_fences` | Only `control`. It stops unless the steward has fenced a holder. |
| `tail` | Nothing yet. On a busy machine it gives no verdict. |

**N910** was a case of N742 that needed no liar. The deletion's one witness handed it to its peers, which withheld it and showed it to the manager. The manager counted them as having it, so it did not refute the deletion.
Added log lines showed four such servers, where one had it. The story passes at 681a9d6, which has N742's fix.

**`lost_commands` was weak** in two ways. It chose a message by its number, which often was not the change. And a second effect of its commands would have looked like the first.
`overtaken_commands` cures both. `lost_commands` stays, and now also demands that a command which failed has had no effect.

**The audit's `managers` had a race.** After it had restarted all managers, it gave a command at once, which failed if none had opened its port yet. No document promises that a command waits for that.
It now waits until one manager listens. The command must still wait for etcd and for a leader by itself.

**The audit's `abuse`** allows 20 s for reading all that the full disks have taken, which is nearly 600 MiB. After one failure each 32 MiB was given 20 s. That was looser, and [the old limit is back](1100-changed-tests-and-their-second-reader.md).

**P17 and P18 have no part.** P17 needs an optimised crash-only build, and a quiet machine that takes in 2 GB/s. P18 needs hundreds of machines.
