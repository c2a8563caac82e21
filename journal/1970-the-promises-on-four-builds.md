# 1970: The promises on four builds

The author wrote none of the product. Each seed was drawn afresh, and the disks were in memory.

| build | check | seed | runs | calls | failed |
|---|---|---|--:|--:|---|
| 23d20f66 | `strict.py --with-audit`, stopped for a newer build | 1407532836 | 37 | 1,349,000 | `round_trips` |
| 964a2013 | the rest, with `rounds` and `behind` again | 1587001836 | 73 | 922,000 | `differences` |
| 9c007954 | `strict.py --with-audit`, stopped for a newer build | 775409306 | 84 | 2,278,000 | `round_trips` |
| 9c007954 | the ten other runs of `all.py` | | 10 | 760,000 | none |
| e70bae3d | `strict.py --with-audit`, stopped for lack of time | 1071308364 | 103 | 4,305,000 | `full_and_forgetful`, `differences` |

Runs that were under way at a stop are not counted, and had found nothing. `storms` at 8+4 was stopped in its first minute to save memory, and begun again.

## A full server does not get back what had rotted

In `full_and_forgetful` a small, full server restarts with rot. On e70bae3d its scrub found 427 damaged parts, and after 150 s it still lacked 24 of the 229 sampled rows that it had held. Every read was right, and the later steps passed.
The story had passed on 964a2013 and 9c007954, and was not repeated.

The only change since is 130a5159, by which a starting server rebuilds later. A guess, which nothing has tested, is that the server filled the freed slots with other parts that it lacked. It would then hold as many as before, but not the same.

## `differences` gets ENOSPC

After a rollback, two snapshots of a 26 MiB volume and their garbage took 232 of the 270 MiB of raw space. The guest overwrote 12 MiB, and 21 writes then waited 20 s and failed.
By the record, each touched a block that a snapshot still kept. P35 allows that, and the story excuses no error.

A wrong guess was that the cleaner's new order had caused it. With the same seed the story failed in one of two further runs on that build, and in one of two on 11cc0c81. All four filled the disks to 253 MiB or more.
So the story is at the edge of its room in every run. Its disks have been enlarged once already (1770). The story now excuses just this refusal, and the garbage is an open bug (1965). The runs above all had its old form.

## `round_trips`, twice

On 23d20f66 a sharer's large reads took 1, 1, 1, 1, 1, 3, 2 and 2 rounds, just when a close was due. 1901 explains that, and replaces the check.

The replacement takes half the rise of the generation for the number of closes. But a generation is a revision, so a close raises it by two or three. On 9c007954 it went from 23 to 26, 29 and 31, at intervals of 32 to 35 s,
and the story counted four closes. The second reading below had missed that. The check is unchanged, and can fail again. It should count changes that are seconds apart.

## Attempts on two fixes

| fix | attempt | result |
|---|---|---|
| 5d418f51 | A proxy passes a hasty client's negotiation and write on in two pieces. | **An acknowledged write was undone,** 6 times of 6. It is an open bug. |
| | A sharer's third copy comes after `NBD_CMD_DISC`. | **It was written.** 80ee8394 fixed that. |
| | It comes after a crash, a stop, a cut, a resize, another's read or 300 writes. | Refused. |
| 80ee8394 | 300 random writes, trims and zeros cover a refused write. | No copy was written. |
| 980469b7 | 34 requests are repeated once the cause of their first answer has gone. | **A clone that was refused at 256 snapshots acted,** and another changed its error. fa537d28 fixed both. |
| | A volume is cloned under the name of a deleted snapshot's clone. | The answer is 200, with the old contents. The OpenAPI document now says so. |
| | Two tokens clone a volume under one name at once. | About a fifth get `conflict` or `not_found`. Copies with one token all agree. |

## The changed checks

| commit | check | as strict? |
|---|---|---|
| aab1eba6 | `managers`, without etcd's majority | Yes, but for P43's wait. It now also demands that the wait ends, and it still ends with the old assertion. |
| aab1eba6 | `round_trips` | Yes for the rounds. Its count of closes is too high, as above. |
| 9021c145 | a drain that outlives the manager | Yes, but for the wait in a change of logs, which PROMISES.md names. Progress without a manager must still be seen. |
| 9786c55f and its successor | ENOSPC in `differences` | Looser than before, and as strict as P35. It excuses a write to a hole or a kept block, and only while `status` says that a disk is full. It passed once with the seed that had failed, and its control found its faults. |
| 80ee8394, 964a2013 | late copies of writes | Stricter. Two assertions that had been eased are back, as expected failures. |
| 23d20f66, cf9a4b25 | the manager's simulated servers | Stricter. Each refusal is still exact. |
| 45498b75, bfbe652e | a rollback beside an unknown sharer; the CSI driver's staging path | Stricter. |
| 38893231, fff68838 | moved set-ups | Unchanged. |

The two excuses for a wait go by the gateway's own gauge, so a gateway that wrongly showed a change of logs would be excused for a few rounds.
