# 0086. One harness for the lab and the tests

**The problem.** The lab had grown one tool at a time. It had eleven crates, seven load generators, six cluster fixtures and six
polling loops. A review counted two read checkers, and there were three more: the end-to-end tests' `Region`, and a copy of the disk in
both the demo and the tests of lies. Each caught something that another missed, so how strict a test was depended on its folder.

## The checker

| a read returns | benchmark | fleet | end-to-end | the one checker |
|---|---|---|---|---|
| a lost or overwritten write; damaged or misplaced bytes | caught | caught | caught | caught |
| a write that has not begun | missed | caught | caught | caught |
| the old value, after another read returned the new | missed | caught | caught | caught |
| data after a trim, or zeros without one | never trims | never trims | caught | caught |
| an unanswered write, after a read has shown that it did not happen | allowed | allowed | caught | caught, where the caller asks |
| and it allows overlapping writes to one sector | yes | no | no | yes |

| option | |
|---|---|
| record a history everywhere | exact, but it grows with every call, and a test would fail at its end and not at the read |
| a copy of the disk everywhere | exact only with one request at a time |
| **the benchmark's floors and successors, with the others' rules added** | chosen. It takes constant time for each sector |

Its unit tests have one case for each row. We also gave the old and new checkers the same 276,000 random answers. The new one agreed with the fleet's on
all 138,065. It refused all 20,542 that the benchmark's refused, and 27,105 more. Making, writing and checking 4 KiB costs 1.80 µs, against 1.61.

## The workload

One distribution for everything would have changed what every fault test does. So each old distribution is a profile of one `Workload`. For the
seeded ones, the benchmark's eight patterns and torture's two, the old and new code drew the same 3,000,000 requests. The demo's strict
one write to eight reads became the same ratio at random.

What stays apart is *when* requests are sent. The benchmark's open loop, torture's reconnecting sessions and a test's blocking `Region` have
little in common. The fleet also keeps its own choice of block, which depends on the writes that are in flight.

## The crates

Eleven became six. `history` stays a crate, since that is what keeps it from depending on the product, and the simulator needs nothing else of the
harness. `intake` is in `harness`, because it must build beside the crash-only product, where the lies do not. The tests still use the product's
own NBD probe: several ask for what the lab's client does not report, such as whether an export is read-only.

**We expected fewer lines, and were wrong.** The merge took the code from 13,142 lines without comments to 13,243, of which 110 are the
checker's new tests. The copies were each short, and most of the lab is what only one command does: faults, tables and plots.

## The audit and the model

The audit's own stories assert on time, and `planted.py` records for a fixed three seconds, so neither can run on a loaded machine. Its smoke
test plays one story that only waits, and shows that the check can fail on histories that are written by hand. It takes ten seconds.

The model of one block is now in [`model/`](../model/README.md), with the field's names. It made the same random draws and reached the same verdicts as
the original on 600 runs, with and without mutants.

## What the runs found

One test of lies failed once, for a reason that had nothing to do with the merge: a hoarder's versions were collected before any server had named it.
A story now shows that race at will, and the members were changed ([0020](0020-bugs-found.md)).
