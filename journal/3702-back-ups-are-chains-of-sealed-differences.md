# Back-ups are chains of sealed differences

A provider that loses its site has nothing unless it has scripted `export-diff`, and those files are plain text. It needs back-ups in a bucket that are incremental, scheduled and pruned. The bucket may lie, and any command may be killed.

## The format

None of the others was built. They lost on paper.

| option | why not |
|---|---|
| Chunks of 1 to 4 MiB, with a list of them for each back-up | Any back-up could be deleted alone. But guests write 4 KiB at random: with 1% of the blocks changed, 92% of the chunks of 1 MiB have a change. An increment would take the time of a full back-up. |
| restic's format, through `rustic_core` | The same for its chunks, and it finds changes by reading everything. |
| Packs of changed blocks, and a cleaner for the bucket | Space follows the retention exactly. But pruning would rewrite objects, and need a lock and a second index. |
| **The streams of `export-diff`, in chains** | An increment is its change. Objects are written once. The parser and its fuzz target exist. |

The price is that a chain goes only as a whole, and that a full back-up recurs. A chain ends when its increments are as long as its full back-up, so the full ones at most double the bytes that are sent, apart from the limit of 256 links.

Each object has its own key, derived from the secret and its name, and the name has the series and 128 random bits. So there is no list of hashes: an object that is changed, swapped or cut does not open, and the manifest says how many pieces there are.

## No lock and no clock

The first design took the volume's snapshot as a lock, and deleted pieces without a manifest after a day. A paused process defeats the first, and a wrong clock the second. Conditional writes would do, but a bucket that ignores them overwrites a manifest.

Instead a back-up takes the next number of its series when it begins.

- It builds only on the newest, whose chain no pruning deletes.
- A pruning deletes pieces without a manifest only up to the highest number that it has seen, so never those of a back-up that can still succeed.
- A back-up lists the series before and after it writes its manifest, and fails if another has reached its number.
- Nothing builds on two back-ups of one number, since the slower may have been killed between its manifest and that check.

`no_order_of_commands_harms_a_back_up_that_has_succeeded` plays 200 random orders of back-ups, kills, and prunings with old listings. It takes the two checks and the manifest as one step, so the last rule rests on this argument alone.

`keep_within` counts from the newest back-up and not from now. A month of failures then leaves the same back-ups, and no clock can empty a series.

## Who runs the schedule

A thread of the manager would put all volumes' bytes through its machine. So a service of its own does, with an admin's key. The manager keeps only notes: the interval, the last back-up, a request, a failure. That lets the API answer, and lets the manager say what is overdue while the service is dead.

Only an admin may ask for a back-up. With `keep_last`, a stolen tenant's token could otherwise push out the whole history.

The snapshot that stays for the next comparison makes overwrites need new space. Nobody has chosen that for the guest, so the manager deletes it on full disks, as it does an export's.

## A wrong guess

The first version judged all back-ups under a name together, and let a new volume of that name push the old one's out. An independent test, by a model, showed what that means: delete a volume by mistake, let the platform make it again, and two empty back-ups prune the good ones.
Each manifest now names its cluster and its volume's id, and each volume is pruned by itself.

## The rates

One volume with 2 GiB of random data, on six servers in memory. The cluster, the command and SeaweedFS shared 12 cores, in the dev profile, with 8 pieces in flight. The machine's other cores were busy.

| | seconds |
|---|--:|
| `volume export` into memory | 1.96; 1.45; 1.83 |
| a full back-up, in turns with that | 8.60; 3.51; 3.36 |
| an increment with no change, of a volume of 1 TiB | 0.10 |
| … with 5,000 scattered blocks, which is 19.5 MiB | 0.36 |
| `verify`; `restore` | 0.67; 2.21 |

**A full back-up had about half of an export's rate, and the target is 0.8.** SeaweedFS took 47% of the 12 cores, more than half of that for MD5, and the command about 13%. In the first run SeaweedFS also made its files.
With a quarter of the cores idle, we raised the pieces in flight to 16. That is not timed, and neither is a bucket that has cores of its own.
