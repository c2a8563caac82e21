# 1507. Attempts on eight fixes, and a second reading of their tests

The reader wrote none of the fixes. "Holds" means only that these attempts broke nothing.

## The attempts

| fix | what was tried | verdict |
|---|---|---|
| A sharer's sectors | Two QEMUs; unaligned writes, zeros and discards of ten kinds with `qemu-io`; an upgrade under a running QEMU. | Holds. But a QEMU that had connected to the old gateway goes on rewriting blocks after it reconnects. The changelog now says to restart it. |
| A sharer's second copy | A crash, a restart and a cut; another boot in the ledger's header; two connections; a QEMU with `werror=stop`. | **Broken in three ways.** See below. |
| `attach` on the same host | `--force` beside a running, a paused and a dead gateway, on both kinds of socket; every other mode without it. | Holds. |
| A late write behind a proxy | The reproducers, by default and with each setting. | Holds, but for the client that writes before the greeting. `dev up` opts out, which GUESTS says. |
| Reads on a false commit | The story with a sharer, a standby and a new holder as first reader; 100,000 new seeds at 4+2, and 4,200 at 8+4. | Holds. |
| Names after a restore | `doubt_name` made empty, and a reading of every use of a name. | Holds, and two of the manager's tests fail without it. A directory that is copied back by hand stays open. |
| `import` | 37 files, each also from a pipe. | **Broken:** a v7 tar, a VHD with a footer of 511 bytes and `openssl enc`'s output passed, and are now refused. Bare zlib, one long line of base64 and `e2image`'s own format still pass. No raw disk was refused. |
| Failure domains | Other spellings by `token` and `join`, and a reading of every place that sets a domain. | Holds. |

A fixed VHD from a pipe is still refused only after the copy. To know sooner, the whole pipe would have to be kept.

### The second copy

`lab/reproducers/sharer_repeats_a_write.py` plays all three.

1. **On an older connection, after the first has ended.** Only entries from before a connection's first write were suspect. Now those of a lost connection are too. Fixed.
2. **The same, before the gateway sees that end.** Refusing every match with another connection's entry would cure it, and would give errors with no fault to whoever writes the same bytes twice. Instead a shared volume no longer
   offers `NBD_FLAG_CAN_MULTI_CONN`. A client that ignores that is an expected failure.
3. **`werror=stop`.** QEMU gets the error, stops, and repeats the write when it is continued. The gateway sees a new write after an error. To go on refusing would stop that guest for good. It is an expected failure.

## The changed tests

| change | verdict |
|---|---|
| EIO for a sharer's zeros in `judge.py` | As strict as the rule allows: same attachment, same range, another connection. |
| The same in `check.py` | Its record names no connection, so it excuses any repeat at one gateway. Left. Writes of data are never excused. |
| The same in `torture` and `nbd-fuzz` | Too loose: one excused every repeat, and the other every trim. Both now need the same range from another connection to that gateway. |
| `behind_proxy = false` in rigs | As strict: it is the setting that they had. Only the reconnection tests and a few reproducers run the new default over TCP. |
| Admins that confirm every name | As strict: the old rules are still checked without the new one's help. |
| A migration by `detach` and `attach`; a simulated sharer's attach without force | Needed, since force now fences on the same host. |
| 33 simulator tests as expected failures | Their steps are unchanged. But many stall before the assertion on safety that they exist for. Seven of those had no twin, and now have one that passes: three of recovery, three of skipped rewrites, and the hedge. |
| Twelve of those 33 | They have f dead members and f full ones, and not 2f dead. So one dead server can stall reads and takeovers. That follows from the rule, and is more than "reads beside 2f dead servers". |
| `reads_that_queue_for_the_disks_…` | Its host became exclusive. Nothing counts a sharer's requests under queues now. Left. |
| Weaker twins on real processes | Each keeps its old form as an expected failure, now also `torture` at 8+4 and `cuts.py --garble`. |
| `close_beside_2f_dead.py` | Too loose: the text that it expected would also have matched a wrong value. It now expects the time-out. |
| `hostile.rs` | Its expected failure matches any failure. Its twin plays the same schedule up to the last reads, so it was left. |
| Twelve mutants with other tests, and two new ones | All fourteen are caught. |
| PROMISES.md | Five rows of that frozen list had been changed. They are restored, and its last table has what the documents take back. |
| The long runs of `lab/audit` and `lab/promises` | Several read beside 2f dead servers, and were not changed. By reading, they now fail at 4+2 and 8+4. AUDIT says so. They were not run. |

None of the new seeds failed, so N1341 and N1470 to N1473 still have no test, as the README says. Seed 3900019246 passes, but takes 150 s.

One run of `strict.py --short` reported three servers as dead of SIGHUP. It was in the background, and its shell ended in the very second in which it had stopped those three. The kernel hangs up on such a group. The same seed passed in the foreground.
