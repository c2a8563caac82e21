# The protocol's crate did not get shorter

## The problem

Closing a generation ([0056](0056-closing-a-generation.md)) was meant to leave `crates/protocol` and PROTOCOL.md shorter than they were at
8d42090. The crate had 8,732 lines of Rust then, and 9,720 at 2ed0df5. We went through its rules, states and messages, looking for any
that closing has made unnecessary, and for public items that the product does not use.

## Where the lines went

The figures are the net lines of each commit, with comments and tests.

| | lines |
|---|--:|
| at 8d42090 | 8,732 |
| closing itself (036d66a) | +167 |
| strips and sleeping groups, and a busy wait, deleted | -253 |
| the defects that reviews and the simulator found, and the rest | +120 |
| **without later features** | **8,766** |
| quick writes | +607 |
| windows for busy volumes | +98 |
| full disks | +151 |
| what the new store needs of a member | +64 |
| a read that asks the rest sooner | +34 |
| at 2ed0df5 | 9,720 |

Without quick writes and windows alone it is 9,015. The hooks of the mutants and the fixes of [0077](0077-the-last-five-seeds-in-a-million.md) came on top.

## Our wrong guess

Closing deleted sweeps, promises, write-backs and the limit on stamps: 1,756 lines. But it added 1,923, for the two lists, the rewrites,
the sharers' resumption, stale disks and the quotas. The design's eight rules had left quotas and resumption as things only argued.

## What was considered, and kept

| candidate | why it stays |
|---|---|
| the handover | "Whole" asks for m members at a version, and dropping a source needs m+f that hold it |
| the notes of pieces that were set aside | A crash can bring a removed piece back, and two seeds in 100,000 showed a dead write returning that way |
| listing abandoned versions apart from pending ones | A collection would rewrite every hot block |
| a writer's secret | A sharer that restamps would have one value written twice |
| recent versions | A reader that races with writers needs them to finish |
| `shares.rs` | It is no rule of a block, but the client and the server both use it, and moving it deletes nothing |

Every public function is used by the product. So the aim is missed: the crate is about as long as it was, plus its new features.
