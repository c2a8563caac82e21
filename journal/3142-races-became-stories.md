# Expected failures that passed either way became stories

**The problem.** Twelve cases of open bugs were marked `=>?`, and passed whether or not their bug showed ([2880](2880-an-expected-failure-held-by-chance.md)). CI could not notice a fix, nor a script that had decayed.
Each waited 20 to 35 s to call a request hung.

**The options** were to hold messages at the scripts' relays, or to play the steps beside the real manager, members and hosts on one thread. Links are encrypted, so a relay cannot tell which message it holds.
And a script cannot keep a busy machine from making servers miss their reports, which was the cause in 2880. So they became stories, in `open_stalls.rs`. Each has a control, which lacks one step and must pass. All fourteen tests take about a second.

| bug | the script's race | the story's step |
|---|---|---|
| [2313](2313-a-snapshots-reader-hangs-without-the-manager.md) | a paused gateway, whose poll had to be used up | the host is cut off |
| [2314](2314-reads-hang-after-servers-restart-without-a-manager.md) | sleeps between restarts | three restarts pass, and four hang |
| [2803](2803-a-pack-beside-dead-servers-leaves-an-old-write-thin.md) | a pack that happened to begin after two deaths | a commit is begun then |
| [2804](2804-reads-hang-if-2f-servers-die-as-a-close-ends.md) | 24 clones behind a slow link; it showed in 13 of 20 plays | one clone, and the death after each of 30 syncs in turn |
| [2806](2806-a-guest-that-started-beside-2f-dead-never-writes.md) | sleeps | the same steps, on the simulated clock |
| [2882](2882-a-rollback-just-after-2f-servers-hang-leaves-its-volume-unreadable.md) | two commands within four seconds | the servers report, and answer nothing else |
| [2883](2883-a-grown-volume-gets-enospc-beside-empty-servers-after-a-restart.md) | a command that was killed after 2 s | the host hears of the growth only after the restart |

**What that showed.** The causes of 2803 and 2804 had only been read in the code, and both are confirmed. 2803 needs neither a clone nor a restart of the manager, as its script had suggested: any pack beside two dead servers will do.
In 2804 the reader hangs for just one of 40 moments of the death.

The script of [2624](2624-new-logs-were-made-on-blank-disks.md) plays a fixed bug, and had failed rarely, perhaps through the open one beside it. Both have stories already. It is now among the scripts of fixed bugs, where it must pass.
The other four cases were about a reader beside a holder. Their bugs have been fixed, so they must pass, and `run.py` no longer knows `=>?`.

**Two loose expectations.** `a_name_waits_for_its_id_on_a_snapshot` accepted any outcome but the right refusal, and now accepts only the attach's success. `nor_does_it_fail_on_small_disks` accepted ENOSPC anywhere.
It was thought to need its five seconds of load, but it fails in the first fill, which has a fixed size. It now says so.
