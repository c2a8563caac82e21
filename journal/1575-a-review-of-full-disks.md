# A review of full disks

## The problem

Somebody who had written none of the second engine looked for ways in which a full cluster breaks its promises, and ran the first engine's black-box tests of full disks against it.

## What was found

| finding | cause | cure |
|---|---|---|
| A trim of a new volume in a full cluster waited for ever. | Its quota is 0, and every change reserved a part for the index. | Holes in an empty index store nothing, so they reserve nothing. |
| A neighbour could stop a sparse volume's overwrites for good. | The manager took quota back down to an index of 24 bytes a block, and the holder reserved for the real one. It showed with 16,000 scattered blocks in 16 TiB, and not with 8,000. | Both take the index's size from the record. |
| Sixteen volumes of 128 MiB did not fit disks of twice their size. | They lacked half a percent of the slots, by calculation. | The journal has a 24th of a disk, where it had a 16th. |
| A disk of 32 MiB had 8 MiB for parts, and one of 128 MiB lost a fifth. | The shortest journal is 24 chunks of 1 MiB. | A store that is made with less than 384 MiB has chunks of 128 KiB. |
| The warning that no rebuild would fit came up to a minute late, and so did the space of a trim. | Only a commit tells the manager, and an idle volume waited a minute for one. | A holder commits after a second's pause, once it has changed a 64th of its data and at least 4 MiB. |
| A cluster that refused every new block was only `degraded`. | Health looked at no more than the quorums. | A volume that lacks room, and has a full member in each group, is `unavailable`. |

## The options that were not built

| option | verdict |
|---|---|
| Small chunks for every store | It changes the writes of real disks for the sake of test servers. |
| The size of the chunks in a file of its own | If that file were lost, the journal would be misread. It is in the journal's name. |
| Count uncommitted parts from the members' reports | Each plan would walk every volume of every server, and a trim would still wait. |
| Acknowledge a trim of holes without logging it | It needs a fence check, or a deposed holder's trim would be lost. |

## What is open

**A liar's hint of the index's size** can raise the reserves to four times what the volume stores. If the quota cannot rise, that volume's writes and trims wait. A census could correct a false hint. But a liar can also point at one page from every slot, and then the hint is true. So the cure must bound what a commit of few runs rewrites.

**A write that waits for room slows its volume's other connections.** One of 32 MiB takes all of the volume's budget in the gateway, so the others are served one block at a time. The black-box test of that wait now stores about twice the data, and took 80 s on a loaded machine, and once more than 170 s. Its connection gives up at 180 s, so it has left the list of tests that pass steadily.
