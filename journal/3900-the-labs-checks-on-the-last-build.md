# The lab's checks on the last build

An independent test, by a model that had written none of the product, ran the checks that CI leaves out, and tried the newest changes on real processes. It lost no acknowledged write, and read no wrong byte.
All ran with debug assertions, at a load of 100 to 560 on 24 cores.

## The last build, 4ada1633

| check | seeds | size | failed |
|---|---|---|---|
| torture at 4+2; on full disks, with snapshots | 3529511963; 1643874968 | eight minutes each, with 809,781; 327,098 calls | none |
| torture at 16+4; on full disks, with snapshots | 4092269665; 3111568289 | eight and seven minutes, with 398,468; 212,770 calls | none |
| the simulator | from 59,477,303,000 on, in each of its four ranges | 8,000 seeds | none |
| the mutants | | 345 | none survived |
| libFuzzer, without a sanitizer | | 16 targets, two minutes each. `live` ran only 465 inputs | none |
| the scripts of fixed bugs | | 164, once each | three, and one could not run |
| among those, lived-in data of df0ac033 by its database, back-up and etcd, and of 1c2f3c5 by `upgrade` | not kept | 4 runs | none |
| the open bugs' tests | | 35 in Rust, and 11 scripts | each as expected, so none left the list |

Two of the three failed scripts bound speed, and have failed in every play at a load near 300 or more. The third, `a_restore_destroys_a_snapshot_while_another_volume_lacks_two_servers.py`, could not set its case up:
the manager noticed that its state was an old copy, and waited for `resume`, which the script does not expect there. We did not find out why it noticed that time. The script then passed eight times of eight.

`cargo xtask seeds` was not finished. It played 8,000 seeds and not 100,000, and tried them on only the first 33 core mutants. They caught 32, and missed `trusts_closer_to_fence`, which its story catches.

## Earlier builds

| check | build | seeds | size | failed |
|---|---|---|---|---|
| torture at 4+2; on full disks | eda35734 | 3876322885; 1335937498 | 476,968; 472,924 calls | none |
| torture at 16+4; on full disks | eda35734 | 1678872635; 4063252241 | 241,481; 338,686 calls | none |
| the simulator | 22870285 | from 7,310,000,000 on, in each range | 8,000 | none |
| the simulator | 80626d63 | from 59,477,300,000 on | 5,000 in three ranges, and about 3,400 of the clones' | the lab's liar, once |
| the scripts of fixed bugs | eda35734 | | 149 | two, and one could not run |
| the open bugs' tests | eda35734 | | 35 in Rust, and 11 scripts | each as expected, so none left the list |

## What had decayed

- **Deletions.** `volume delete` now goes to the trash, so fourteen scripts passed without playing their bugs. They purge again. The twelve cases of CI among them passed 50 times each beside load, and `--fixed` plays them with the trash too.
  Scripts that delete a hog on full disks stay as they are, since the manager purges there by itself.
- **The simulator's liar** panicked in the seed 1000059477303359. It stored a segment on a group that its volume had just left, most likely by the end of a flattening. It now wrongs another group.
- **`an_upgrade_gives_new_writes_eio_where_a_client_once_got_enospc.py`** cannot be played with df0ac033, whose sharers wait for room where the script needs ENOSPC. It needs an earlier build in `$PREVIOUS`, and was not run.
- **Two scripts bound speed,** and failed in each of four plays at a load near 300 or more. Neither was played on a quiet machine. In one, shared writes waited over 15 s. Side by side for 45 s, eda35734 made 389 such writes and df0ac033 made 542, and both were `unavailable`.
  In the other, 97.7% to 98.4% of a hot block's reads took at most three rounds, and not 99%.

## The data of earlier releases

CI's short form kills an idle cluster of six servers with one code. `lived_in_data_of_the_last_release.py` adds a kill amid deep queues, a drain and a flattening, a dead server, 8+4, blocks of 64 KiB, a rollback, a growth, and clones of a deleted image.
Afterwards it rebuilds a disk of old data, and reads beside two dead servers. Its disks are only about 60% full. A second script takes three volumes of 1c2f3c5 through a crash and an `upgrade` that is killed twice.

## The newest changes

| change | how it was tried | result |
|---|---|---|
| A claim that opens, and a fleet's first room (133794de, 9618c241) | 34 full servers and checked guests. In 30 rounds gateways crashed over and over, also beside restored managers, old disks and kills of all nodes. | Every guest went on, with the right bytes. A volume got all that `df` had offered, though a paused gateway had loans. |
| A longer wait for a manager's handshake (89a6bf78) | 20 failovers among three managers, of which one or two hung. | No server counted as down. Two of the admin's calls took about 3 s longer than any of df0ac033's at the default takeover. |
| Paused servers, the streams' lane, one errand, the probe's second byte (22870285) | 13 GiB of checked reads over TCP, of scattered volumes, clones and snapshots, beside stalling and dead servers. Also `nbd-fuzz` under faults, and 14 scripts of slow disks and links. | All right. Only the staller was accused. |
| The manager's lines of reports and requests (844243fe, fafafaea) | Small clusters never fill those, so a build let one of each through in a turn. It ran torture for five minutes, 22 rounds as in the first row, and four failovers. | All held. |

The scripts of these four trials are not in the repository, and their checkers had no planted control.

## A wrong guess

Twice all guests of a paused gateway hung for good on a full fleet, which looked like a deposed holder that finds no room. But the process was gone before it was continued. Both times the shell that had started the test
had ended during the pause. In a session of its own, the gateway outlasted a longer pause, and its guests went on within a second.
