# 1880: The last check of the promises

| build | check | seed | calls | result |
|---|---|---|--:|---|
| c7969a9f | an hour of torture at 4+2, disks in memory | 1520932074 | 9.9 million | held; the slowest call took 7.6 s |
| c7969a9f | the same at 8+4 | 3675559725 | 8.4 million | held; 12.5 s |
| c4c47bc7 | `strict.py --with-audit`, 107 runs | 3176150901 | 1.537 million | 74 held, none broken; a bug of the rig left `replaced_witness` unfinished |
| c4c47bc7 | `all.py` | | | 10 of 10 passed |
| fe6c54b0 | `strict.py --with-audit --jobs 9`, 107 runs | 4239369727 | 2.798 million | 70 held; P14, P54, P55 and P56 broken |
| fe6c54b0 | the ten other runs of `all.py` | | 703,000 | 10 of 10 passed |

fe6c54b0 has the release's product code. It was checked once, with the disks in memory, beside a benchmark, at a load that reached 98 on 32 cores. Neither failure below has a test of its own yet.

## `audit-managers`

The story kills two of etcd's three members, and then reads every volume. The shared one answered nothing, through either gateway, until the run gave up 527 s later. The two other volumes answered 44,000 calls meanwhile.

The first calls that hung began about 0.1 s before the manager's last logged change, and 0.3 s before a waiting manager lost its connection to etcd. That fits a close that had just begun, which waits for a manager under P43.
The story makes no such exception. This is an inference, since the logs do not show closes. Nobody saw whether the volume went on once etcd was back, and the story's last steps were not played.

Two wrong guesses were that the hang had outlasted etcd's return, and that the log had filled up. The record's times rule both out.

If the inference is right, the story should be replaced by one which proves that a close had begun, and then demands that every call ends once a manager leads.

## `round_trips`

A sharer's large reads took 1, 1, 1, 3, 2, 2, 2 and 1 rounds. They came 30 to 36 s after the log's first write, when its close is due, and the story excuses only writes that meet a close.

The volume's generation also changed four times in 102 s. Three periodic closes fit the times. The fourth change is not explained.

## The changed checks, read by someone who did not write them

| commit | check | as strict? |
|---|---|---|
| 35d05da7 | `a_new_server_takes_its_share` | Yes. It has the same assertions, and no longer takes the first `ok` for the end of all moves, which P28 does not promise. |
| 5d418f51 | `sharer_repeats_a_write.py werror` | Stricter on safety. **Weaker on progress:** the guest need not go on, and must be restarted. Its successor writes other bytes, so a repetition of the refused write is not tried. |
| 5d418f51 | `reconnect_behind_proxy.py told hasty` | **No.** The new schedule is one that a gateway can recognise. The old one, now `paced`, accepts that the late write replaces an acknowledged one. No gateway can tell it from a new client's, so that case is bounded by the threat model, and not fixed. |
| 980469b7 | the API's tests, and the story `tenants` | Yes. Keys change because refusals now spend them. The story also repeats refused requests, but does not compare their answers. |
| 80ba937c | `Rig.status` | Yes. A failed command gives an unknown health, as it did before errors were JSON. |
| b0190119, a99b3acf | a snapshot that lacks a sharer | Stricter. The mutant `spares_unknown_sharers` was run, and is caught. |
| fe75027e | the mutant `never_recounts_pins` | Yes: it was run, and is caught. Why its first story no longer catches it is still unknown. |
| e3bd0066 | `an_unfinished_detach_in_an_old_copy_ends_no_later_attachment` | Yes. It has the same assertions, and the copy is now made while the detach is unfinished. |
