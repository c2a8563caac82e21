# The package is optimised by a profile

## The problem

[A server's profile](3421-where-a-servers-time-goes.md) is flat, and so is a gateway's. No function is worth tuning, but all of them run on cold caches after a wake-up. An earlier trial of profile-guided optimisation had saved 8 to 16% of the main load's CPU time, where fat LTO alone saved nothing.

## What was built

`cargo xtask profiled` builds the command with counters, runs six loads on a cluster of that build for about 40 s, and builds it again. `cargo xtask deb` packs the result. `cargo build --release` is as it was.

| choice | other options | why |
|---|---|---|
| Train in each build. | Commit a profile | It would go stale with every edit, and with every compiler. |
| `nbd-load` on a dev cluster | `bench` | A node writes its counts only if it ends in order, and this way the task stops each one itself. |
| rustup's `llvm-profdata` if that is installed, or else Debian's of the same LLVM | whichever is on the path | Debian 12's default is LLVM 14, and rustc's is 22. |

The two builds took 14 and 8 minutes on a few cores of a busy machine. The package is no longer the same bytes from one build to the next, since the counts vary.

## What it gains

Three servers of one cluster ran this build, and three a release build of the same commit with thin LTO. The machine was busy, and every answer was right. These are hundredths of a CPU-second for each server, without the one that the main load stops.

| | release | by the profile | saved |
|---|--:|--:|--:|
| the main load at 4,000 a second, 10 s | 315; 317 | 297; 295; 291 | 7% |
| … with the servers swapped | 334; 336; 337 | 299; 305 | 10% |
| 4 KiB writes, 8 s | 436; 432; 430 | 412; 410; 407 | 5% |

Nearly all of it is time in user space. Whole clusters in turn did 1,253 and 1,657 I/Os for each CPU-second, against 1,201 and 1,413, which shows little more than the machine's noise. The main load is also what the build was trained on, at another rate and size.

## Not measured

The task has run to its end, and the package's later steps were not run again.
