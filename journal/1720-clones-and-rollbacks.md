# 1720: Clones and rollbacks

Timings are from the dev profile, with 8 servers and 2 gateways on tmpfs, on 32 cores at a load of 110 to 140. Only the ratios mean much.

## Who knows that a pin is needed

| option | verdict |
|---|---|
| A pin for each clone, in the parent's record | The record grows with each clone, and goes to every server each time. Clones of one image are made one at a time. |
| A count in the parent's record | It still takes a record for each clone, and a crash between the two records leaks or frees. |
| Only the clone's record says so | Chosen. An old copy of the database would then free the pin, since an idle image's record is not newer than the copy's. So the pin's own servers keep and report the heirs' records, and a quorum of them must have reported before a pin goes. |

A clone took 77 ms at the median and 157 ms at most, of 199 commands. 2,000 more, eight at a time, took 33 s, and the next one 0.10 s.

The price is that the image's servers get every record of every clone, and report each. A report of over 1 MiB had been dropped with its link, which took every server down. New volumes are now refused before that. Reports of changes only would lift the limit.

## Reads

The clone's index is the parent's, copied on write, so there is no chain to walk. A pointer does not name its volume, and the mark tells it. A member looks the part up in the pinned catalog for each inherited read. Comparing marks would be cheaper, but would also serve what only older snapshots have.

| 512 MiB image | reads/s | CPU of the cluster, s |
|---|--:|--:|
| parent, 4 KiB at random, three runs | 20,961, 24,744, 24,679 | 10.6, 11.9, 11.4 |
| clone, in turns with those | 23,953, 25,485, 22,003 | 10.4, 10.9, 11.7 |
| 200 clones side by side, 64 MiB each in reads of 64 KiB | 16,239 (1,014 MiB/s, 12.6 s) | 54.1 |
| the same 200 connections to the parent, on one thread | 5,467 | 50.8 |

Clones on one host share no cache of pages or blocks.

## Rollback

| option | verdict |
|---|---|
| A clone that takes the name | The other snapshots stay with the old volume. Each round of snapshot and rollback adds an ancestor, and deleting the snapshot frees nothing. |
| The pin's view as a new commit, with servers that know of branches | Each segment needs a look for each branch, and the count of pinned space is wrong. |
| The same, and the pin stays while a pin that it has skipped does | Chosen. Servers and the count need no change. |

It took 48 ms.

## Flattening

It is the cleaner's copying with another choice of blocks. 512 MiB took 2.1 s detached and 1.8 s attached. The position is in the record only for show: a liar's position would let its successor turn data into errors, long after the liar has gone.

## What went wrong

- A trim needs a page of the index. A clone on full disks has an index and no quota, so its trims waited for ever. They now fail, as they do behind a snapshot.
- With 16 ancestors, 256 pins and a liar's longest roots, a record would have passed a server's row. Roots may now have 512 bytes; a correct one has under 200.
- A writing clone reserves room to rewrite the whole inherited index. That is little for an imported image, and was not measured for a fragmented one.
