# 1565. The first check of the second engine

**The problem.** The simulator had played sole mode, but nobody had recorded real processes from the outside while they failed. This check is by
someone who had written none of the engine. It used exclusive volumes and no liars, on one machine at a load of 70 to 150, so all times are rough.

**The verdict.** No acknowledged write was lost, and every stall ended. Three things were broken at 79a2da8d, and are fixed. The last runs were at
f865bc52.

| promise | checked by | at 79a2da8d | now |
|---|---|---|---|
| P1, P2, P4: nothing is lost, each sector is linearizable, the unwritten is zeros | every record | held | held |
| P3: a write is atomic for each block | every record | **broken** above 4 KiB | held |
| P7 to P9, P22: calls end beside f dead servers, and no crash gives an error | `faults::` | held | held |
| P11, P24, P25: empty, old and rotten disks | `faults::` | held | held |
| P23: power cuts | `cuts.py` | only P3 broke | held |
| P39, P40: a fenced holder gets nothing, and a dead one's write does not surface late | `faults::` | held | held |
| P46 to P48: any bytes, trims, zeros and block status | `nbd-fuzz`, `qemu-img map`, `nbdcopy` | held under `nbd-fuzz` | held |
| P61: a gateway stays within `memory_bytes` | `VmHWM` under fio | **broken** at the least value, found at 0104ae47 | held at 991272e0 |
| ten minutes of overwrites on twice the data's size | `bench`, `nbd-load` | **ENOSPC** with 16 volumes, held with 4 | held with 16 |

## What was broken

**Blocks above 4 KiB were torn.** The engine took `block_bytes` for a hint, and cut requests into independent changes of 4 KiB. A read could see a part of
a write, and a crash could leave a block torn for good. All five long runs showed it, and all four runs of power cuts. Two short runs of eleven rounds did not,
and neither did `nbd-fuzz`. The simulator had only 4 KiB blocks.

| option | |
|---|---|
| say that only 4 KiB are atomic | It breaks a promise, and programs that rely on it. |
| cut a request only between blocks | It is not enough. Changes are acknowledged in any order, so a small write that was merged with a pending large one shows 4 KiB of that. |
| also order the acknowledgements within a block | It would keep small writes small, but needs a new rule in the holder and the closer. Not built. |
| **widen each change to whole blocks** | It is the rule for sectors with another constant. A write of 4 KiB to a block of 64 KiB then costs 64 KiB, as in the first engine. |

A log must now hold one block, and so must a volume's share of memory. The test `no_read_and_no_crash_shows_a_part_of_a_request_within_a_large_block` fails
without the fix. The simulator's random seeds still use 4 KiB, and large blocks in shared mode were not checked.

**The least gateway outgrew its memory.** With 512 MiB and its limit of about 250 volumes, each of 1 TiB, fio wrote scattered 4 KiB and then 1 MiB to all at once.
One run of each:

| | peak, MiB |
|---|--:|
| as it was | 669 |
| with 8 threads that call the manager, and not 32 | 572 |
| with no memory touched ahead | 532 |
| with both, which a gateway below 1 GiB now has | 440; then 409 and 443 |

No test guards this, since the run needs 6 GB of disk. With the default 2 GiB, 400 volumes under the same load peaked at 817 MiB. Nothing between was measured.

**Small volumes did not fit twice their size.** The benchmark's fill of 16 volumes of 128 MiB got ENOSPC at 96%. Each volume reserves 19 parts, and the journal took
a sixteenth. f865bc52 cured it.

## The runs

**Overwrites.** At 79a2da8d, `nbd-load --volumes 4 --volume-size 512M --depth 32 --seed 1` ran `randwrite` and `overwrite` for 300 s each, on six disks of 715,827,882
bytes. That made 1.5 and 0.7 million writes. At f865bc52 this made 1.8 and 1.9 million:

    stonework-lab bench --data 2G --fill 85 --age 0 --rows write-4k,overwrite --duration 240 --overwrite-duration 360 --cores 32

Both read everything back, with no error and no wrong byte. The longest waits were 4.9 s and 1.0 s. So little room is costly: the second run's disks moved 49 bytes
for each byte of a 4 KiB write, and its network 45.

**Faults.** `torture` needs the first engine's library, so `faults::` in the tests of the command is new. Twenty guests record their calls on three volumes, with blocks of
4, 16 and 64 KiB. In each round f servers are dead, paused, wiped, rolled back or rotten. Meanwhile other nodes are killed up to four times, or are paused, or the volumes are
taken over by force. In a *blackout* the disks are nearly full, and the fault comes at the instant when everything dies.

    SEED=11 ROUNDS=66 [CODE=8+4] [SERVERS=8] cargo test -p stonework faults::no_crash -- --nocapture

| commit | run | seeds | rounds | records | |
|---|---|---|--:|--:|---|
| 79a2da8d | 4+2 | 1, 2 | 22 | 0.5 million | held |
| 79a2da8d | 4+2; on 8 servers; 8+4, 8+2, 16+4 | 3; 4; 5 | 132; 66; 33 each | 9.6 million | 45 torn blocks of 64 KiB; the 16 KiB volume was not judged |
| cef96ae3 with the fix | on 8 servers; blackouts | 4; 1 | 66; 30 | 2.5 million | held |
| f865bc52 | 4+2; on 8 servers | 11; 13 | 66; 44 | 2.8 million | held |
| f865bc52 | 8+4, 8+2, 16+4 | 5 | 11 each | 1.7 million | held |
| f865bc52 | blackouts, with disks of 58.5 MiB; of 37.5 MiB | 12; 14 | 36; 48 | 1.4 million | held |

At f865bc52 the guests went on at most 2.8 s after the last blow. Health often took 13 to 15 s to return to `ok`, which was not looked into.

A wrong guess: the first blackouts had disks of 40 MiB, and stood still. The journal then took 24 MiB of each, so the volumes did not fit, and the guests rightly got ENOSPC.

**Power cuts.** `cuts.py` drives the new binary unchanged, but many of its fuses name the first store's files. So most runs used a copy with `slots` in place of `cells` and
`catalog`. After the fix, 126 cuts passed: 12 unchanged (seed 1), 50 plain (2, 7), 20 with `--errors` (3), 20 with `--garble` (4), 12 with both (8), and 12 with `--moves` (6). The last 32
(7, 8) were at f865bc52. The controls `--ignore dsync:journal` and `--ignore sync:slots` both failed, as they must, with reads that never ended.

**Any request.** `fuzz_with_faults.py kill stop gateway stop_gateway manager wipe resize limit` with seeds 1, 3 and 4, and with `--huge` and fewer faults at seed 2, got 677,000 right
replies and no wrong one. At f865bc52, 3,000 requests at any byte were compared with a plain file, and so were `nbdcopy` and `qemu-img map`, across crashes.

**Starts,** at 79a2da8d. A volume of 16 TiB had up to 270,000 blocks scattered all over it. The times run from the command that starts the process, three of each.

| | seconds |
|---|--:|
| the first read after a clean stop | 0.10 to 0.12 |
| the first read after SIGKILL, just after 20,000 writes | 0.26 to 0.33 |
| a server with 720 MiB listens; the cluster is `ok` | 0.05 to 0.10; 0.25 to 1.03 |

Every block read back, and the block status was exact. That is 1 GiB of data, so it says nothing of a full volume, or of a server with terabytes.
