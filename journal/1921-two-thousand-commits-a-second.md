# Two thousand commits a second

**Problem.** With 600 servers, 5,000 hosts and 40,000 volumes, the manager must carry 2,000 commits a second on etcd, and a failover must not stall a busy guest.

**Outcome.** One run of 11 s carried 2,145 a second, with little to spare. **The failover is not shown to meet its target.**

## Method

`stonework-lab commits` runs real managers beside stand-ins for the nodes. etcd 3.4 had one member, on the same machine, so its times include no replication. The code was 4+2, whose commits have half the signatures of 8+4.
The stand-ins send no Room petitions, and their reports change only with records, so a real fleet costs the manager more.

## Results on a quiet machine of 32 cores

At the full counts, with `--rate 2200 --seconds 11`:

| step | result | the loop's cores | all the manager's |
|---|---|--:|--:|
| creating and attaching all volumes | 124 s | 0.76 | 0.76 |
| opening them | 35 s | 0.92 | 1.16 |
| idle | | 0.20 | 0.20 |
| commits | 2,145 a second; p50 125 ms, p99 288 ms | 0.79 | 2.63 |

The run's time limit ended it before the steps with a status and a failover.

The builds were compared flat out, with `--hosts 1250 --volumes-each 2 --rate 10000 --seconds 4`. A young fleet's volumes have up to seven groups and not two, so these commits cost more.
The first build alternated with the other two, which ran side by side. Its 4 s held only one long turn, which understates its rate.

| build | commits a second, three runs | p99, ms | the loop's cores |
|---|---|--:|--:|
| with [reports of changes](1920-reports-of-changes-and-reviews-in-turn.md) | 319, 323, 331 | 2,540 | 0.92 |
| and all the changes below but the last | 1,368, 1,279, 1,344 | 1,080 | 0.71 |
| and the overlap with etcd | 1,770, 1,770, 1,925 | 810 | 0.91 |

## The changes

The profiles and the other figures here are from a machine with a load average of 50 to 460. Only the last change was timed by itself.

| what was found | change |
|---|---|
| Checking votes took half of the loop. | Four threads find which signatures are good. The loop still judges the commit against the state of its own moment. |
| At 527 commits a second the manager collapsed. One turn judged thousands of petitions, and half of the loop then went into moving logs off servers that only seemed dead. | A turn takes 100 volumes' petitions from one line, and signs 100 records. Such a turn usually fits one transaction of etcd, so few are written twice. |
| A plan at every tick took a fifth of the idle loop. | Without news, 600 servers are planned for every 2.5 s. |
| A status judged every member three times, and every log once for each group. | It does so once, on up to eight threads. The loop still waits for it. |
| Creating the volumes took 354 s. | Placement makes fewer passes over the groups: 225 s. It still visits them all for each volume. |
| A new leader gets 10,000 handshakes at once, whose callers gave up after 3 s. Servers dialled twice. | A caller waits for its whole timeout, a known server keeps its link, and the first grace period grows with the hosts. |
| etcd takes 12 ms or more for 100 records, and the loop waited. | A turn of 16 or more changes, all to volumes, is committed while the next is worked out. |

## What is left

- **The failover.** At the full counts, before the changes to handshakes, commits waited over 80 s on the overloaded machine. With 1,250 hosts afterwards, the longest took 18 and 19 s in two runs there, of which 5 s are the takeover.
  No commit was lost. A guest waits only once its log or its quota is used up. Handshakes are still made on the loop, and a standby loads the state only when it takes the lead.
- **The loop** still signs each proposal and each record, which is under a tenth of its time. The rest is spread thinly over sockets, reviews, watches and lookups in B-trees.

## What failed, and wrong guesses

- **The bounded turn was at first slower under overload:** 290 commits a second, on a machine that was also busier. Petitions that had timed out in the line still used up the turn's share, and now do not.
- **That etcd's cost is in the number of keys.** One value of 110 KB took 9 ms, against 12 ms for the same bytes under 100 keys. So a journal of whole turns would gain little, and was not built.
- **That a busy machine can rank designs.** There the overlap seemed to gain nothing.
