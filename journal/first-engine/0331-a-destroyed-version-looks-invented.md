# 0331. The simulator took a true report of a destroyed version for a false accusation

**How it showed.** Seed 3000000094 failed at 4+2. One member had committed a version, and a liar and an old disk at once then destroyed it. Later m members truthfully
said that they had no trace of it, and its one committer was accused of having invented it.

**Cause.** The check of [T3](0173-delay-is-no-evidence.md) allowed no such accusation of a correct server. But the evidence is only `likely`, and its argument, that m+f
members hold a committed version, needs the fault bound. Beyond it, no member can tell this report from a liar's.

**Fix,** in the simulator. That one accusation is allowed in a run whose disks have shown a version to be destroyed by more than f faults at once, which is about one run in fifty.
In all other runs, and for all other accusations, the check is as before.
