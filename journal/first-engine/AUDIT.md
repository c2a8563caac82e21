# The audit

The audit checks Stonework's promises from the outside. It records what NBD clients send and get back while nodes crash,
lie and lose their disks, and then checks that record against each promise. [CONCEPTS.md](CONCEPTS.md) explains n, m and
f, and [the glossary](glossary.md) the other terms.

**This is the project's own audit, and not a third party's.** Nobody outside the project has examined Stonework. The
auditors wrote none of the code that they judged, and their recorder and checker share no code with it. A clean record
shows only that the faults which were tried broke nothing, so read [what was not checked](#what-was-not-checked) too.

## The check of the promises

[PROMISES.md](PROMISES.md) lists 63 promises, and [`lab/promises/strict.py`](../lab/promises/strict.py) checks them. It is built on the
audit's cluster, which the rest of this document describes, but it excuses nothing. No fault is undone, and no admin acts, until
the calls that must end have ended, or nothing has been answered for 40 s. Its clients use real attachments on their Unix sockets.

    PATH=$PWD/target/debug:$PATH lab/promises/strict.py --with-audit --jobs 5

It prints `held`, `BROKEN` or `not checked` for each promise, and exits with 1 if one is broken. `--only NAME` plays one run. A run
that finds something keeps its record and its logs. The run `control` must find a rolled-back cluster, a missing quorum and twelve planted
records broken, and each `control_` run must find its own promise broken. `cargo xtask test` plays `--short`, which is the first control and one round of a few runs, with four minutes of patience.

Several longer runs, of this check and of the audit, read beside 2f dead servers. At 4+2 and 8+4 most such reads [wait](../README.md#known-issues), so expect those runs to fail there. The records below are from before that rule.

| part | what happens | first added for |
|---|---|---|
| `blackout`, `stays`, `moves` | f servers stay dead or lie, while everything else crashes, and while servers are drained or given up. Disks are lost in turn, also while only one server has committed a dead write. | H1, H12, L3 |
| `liars` | A liar hides a dead holder's writes from its successor, and is then correct again. Another server lies or is rolled back, and the volume changes hands again. | N643 |
| `sharers`, `hoarders` | A sharer lies or dies, with and without the manager. Dozens of hosts leave writes that they never commit, and one does so on full disks. | H18, H25, S7 |
| `behind`, `full`, `two-f` | A server falls behind under load. Disks are full as volumes change hands. A full disk rots, and is emptied. A gateway restarts on full disks with forty guests' writes unfinished. 2f servers are down. | H8, H9, H14, H21, H22, N684 |
| `messages` | One request to the manager, from a gateway or an admin, arrives late or loses its response, and is undone before it is repeated. The steward fences paused holders. Servers' reports are late while a disk is lost. | L9, H11, H24 |
| `restore` | The manager returns on a back-up, an old copy, a recovery that was cut short, or nothing but its key. | L11, L13, S1 |
| `deletions` | The same, just after a volume was deleted while all, most or one of the servers were up. The holder of a lost deletion goes on writing. A witness of a confirmed one is replaced. | L13, N741, N742 |
| `guests`, `reconnects` | Guests send all that NBD has, and hang up with writes in flight, on Unix sockets, over TCP and behind a proxy. Volumes are detached under load. | L6, L7, L23 |
| `fences` | The steward fences a paused gateway again and again, with its guests' writes in flight. | H24 |
| `resends` | A guest gives up one of two connections and writes on the other, while its last write is queued, or it and the FIN are late. | N362 |
| `standbys` | A standby reads while its holder is killed under load, beside liars and with late Commits. It then takes over. | L26 |
| `qemu` | Linux boots from a volume, and checks its files while servers lie, any nodes crash, and it migrates. | P53 |
| `placement`, `seeing` | Disks are unequal, and a rebuild lacks room. What real nodes serve, accept and log is compared with the documents, and fed to the alert rules. | P38, P63 |
| `power` | [The power is cut](../lab/audit/power/README.md) under load, also after disk errors and amid moves. This part uses the lab's recorder and checker. | |
| `tail` | The p99.9 latency of reads is measured beside a slow server. A machine that misses the target with no fault gives no verdict. | P16 |
| `accused` | Nobody lies, so nobody may be accused. | T3 |

**Every run of the whole check is recorded here, whatever it finds.** Someone who has written none of the product's code makes it.

### The first run, at 70b0f0b

No answer was wrong and no acknowledged write was lost, in 3 million calls. **Eleven promises were broken,** although every run of the
older audit passed.

| finding | what happened | broke | bugs |
|--:|---|---|---|
| 1 | With quick writes, a crash beside f dead or lying servers left blocks unreadable. | P8, P9 | H1 |
| 2 | With two dead sources, a gateway's restart hung its whole volume. | P9 | H12 |
| 3 | Beside one full server and one dead one, overwrites hung, and after a gateway's restart reads did. | P35, P36 | H8 |
| 4 | On full disks, refused writes made their blocks unreadable, (a) with quick writes and (b) without. | P35, P36 | H1, H9 |
| 5 | Reads went on with 2f servers down only on an idle cluster. | P19 | H21, H22 |
| 6 | Shared volumes stopped while no manager ran, after a lying sharer or a fence that had just moved. | P10, P43 | H18, H25 |
| 7 | A server that had been paused for 10 s did not get in sync while the load lasted. | P24 | H14 |
| 8 | The health was `degraded` while guests hung. | P29 | T2 |
| 9 | One cut link got a correct server accused again and again. | P34 | T3 |
| 10 | After a restore of the manager, a revoked host went on reading and writing. | P58 | S1 |

### The runs during the fixes

Each run was on a newer build, of the `dev` profile, on a machine that was heavily loaded with other work. P1 to P4 held in all of them,
and no process crashed. The control failed as it must in each. A seed repeats the faults, but not their timing.

| build | arguments | recorded calls | broken |
|---|---|--:|---|
| 181dc1b | `--minutes 1 --jobs 6 --seed 2202264751` | 690,000 | P19, P22, P27, P33, P35, P36, P39, P43, P44, P45, P56. Three runs did not finish. |
| 4c2e717 | `--with-audit --jobs 6 --seed 3322963626` | 657,000 | P10, P19, P27, P35, P36, P43. The audit's `abuse` failed, which prints as P31, P57 and P62. |
| c2b53d5 | `--with-audit --minutes 1 --jobs 8 --seed 3585399217` | 414,000 | **P27, P35, P43** |

The calls of the audit's parts and of the power cuts are not counted. No run checks P16 to P18, P38, P53 or P63, and P21 has lapsed. The first of these runs also
left out the promises that only the audit's parts check.

| what happened | broke | bug | 181dc1b | 4c2e717 | c2b53d5 |
|---|---|---|:-:|:-:|:-:|
| A sharer's reads hung, since the manager had died just after another sharer was detached. | P43 | H25 | seen | seen | **seen** |
| Beside f full servers and f dead ones, overwrites hung. | P35 | H8 | seen | seen | **seen** |
| Beside a dead member, a replacement did not get in sync in 150 s. Its volume worked. | P27 | new, from [L3's fix](../journal/0200-unconfirmed-beside-a-dead-peer.md) | seen | seen | **seen** |
| Beside f full servers and f dead ones, reads hung after a gateway's restart. | P36 | H8 | seen | seen | |
| On full disks, refused blocks could be neither read nor trimmed. | P35, P36 | H9 | seen | seen | |
| With 2f servers down, reads hung. | P19 | H22, and at first H21 | seen | seen | |
| Beside hoarding hosts, another host's large writes hung. | P10 | S7 | seen | seen | |
| On full disks a write had no answer in 20 s. The steward then fenced its holder, and so ended a reader's connection. | P35 | new | not played | seen | |
| A new connection was answered while a dead one's write to other blocks was in progress. | P45 | new, from L7's fix | seen | | |
| A fence by the steward gave guests errors. | P22 | H24 | seen | | |
| Calls were answered after `volume detach` had returned. | P39, P44 | L23 | seen | | |
| A manager on an old copy left a detached sharer writing, and a correct reader hung and was accused. | P33, P39, P56 | L13 | seen | | |

An empty cell means only that the run did not meet it. The README still lists cases of H8, H9, H22 and S7 that aimed tests show.

The failure of `abuse` was its claim "full disks lose nothing", and so concerns P35. Its claims about P31, P57 and P62 all held. The reads failed because their
connection was closed, and the story then deleted the volume, so its data was not read again. One repeat of that story on the same build did not fail. The cause is not proven. It fits a write that waited for
the room of pending versions instead of being refused, which 941dc70 has since changed.

The unfinished runs at 181dc1b led to two changes of the check. Both `two_sources` stories stopped at the verdict on P27, and now go on after it. `hoarders` never
ended, because the check took each lost connection for an answer, and the victim was fenced every 32 s. It was stopped by hand, and a lost connection no longer counts.

### The runs after the fixes

A second checker made these, who had written neither the product nor the check. The builds were of the `dev` profile, on a busy machine. No answer was wrong, no acknowledged
write was lost, and no process crashed. Every run of `strict.py` finished, and its control failed as it must.

| build | arguments | recorded calls | broken |
|---|---|--:|---|
| 3ff80fc | the audit's `successions`, `--minutes 3 --seed 3542254499` | 82,000 | none |
| 3ff80fc | the audit's `full`, `--minutes 3 --seed 3066866039` | 124,000 | none |
| 3ff80fc | the audit's `storms`, `--minutes 3 --seed 3872504442` | 76,000 | **P19** |
| 6caa1d6 | the whole check, `--with-audit --jobs 6 --seed 2502010870` | 1,008,000 | **P27, P35, P43.** The audit's `managers` failed, which prints as **P54, P55 and P56.** |
| 4d10841 | `--minutes 1 --jobs 6 --seed 1943923825 --only sharers blackout-4 stays-4 turns_staged full_even restores detaches power_cuts-4 control` | 208,000 | **P43** |

The last two rows do not count the calls of the audit's parts or of the power cuts. The whole check leaves out P16 to P18, P38, P53 and P63. The fixes of N365, N401 and N430, and
a part of N420's, came after it, and have met only the last row's runs. N440's fix and the last part of N420's came after those too.

| what happened | broke | bug | build |
|---|---|---|---|
| A sharer's read hung for 240 s while 2f servers were cut off, since a close of its volume had begun. | P19 | H17 | 3ff80fc |
| Beside a dead member, three replacements did not get in sync in 150 s. Their volumes worked. | P27 | [unconfirmed starts](../journal/0200-unconfirmed-beside-a-dead-peer.md) | 6caa1d6 |
| Beside f full servers and f dead ones, overwrites hung. | P35 | H8 | 6caa1d6 |
| A sharer's reads hung, since the manager had died just after another sharer was detached. | P43 | H25 | 6caa1d6, 4d10841 |
| A manager that had nothing but its key had not relearned the name of every volume in use after 11 s. | prints as P54 to P56 | [N440](../journal/0440-proofs-came-five-seconds-apart.md), since fixed | 6caa1d6 |

**The failure of `storms`** came in its last phase, which cuts off one pair of servers after another. The nodes' logs were deleted by mistake, so its cause is inferred from the final status,
which fits [finding 6](#what-it-found). An aimed schedule, in which a dead sharer leaves garbage before such cuts, gave the same wait in both of two tries at 3ff80fc, and in both at 70b0f0b.
There the steward had begun a close, and the read ended as soon as the cut did.

**The failure of `managers`** was one claim, "volumes in use keep their names". Its other claims held, and its history is clean. The story waits 10 s before it resumes the manager, and then lists the volumes.
The manager's log shows every name back after 11.3 s, but the gateways' proofs came in bursts that were 5 s apart. By reading, the manager takes only one request on a link of a key that it does not know,
and closes that link 5 s later. A gateway's next proof waits for that. The rule was the same at 70b0f0b. Since the fix of N440 the story has been played once, with the same seed: every name was back after 0.2 s, and no claim failed.

### The runs at 0551526

A third checker made these, who had written none of the product. The build was of the `dev` profile, on a busy machine.

| arguments | recorded calls | broken | not checked |
|---|--:|---|---|
| the whole check as it was then, `--with-audit --jobs 4 --seed 3459879869` | 1,651,000 | **P27, P35, P43.** The audit's `chores` failed, which prints as P30, P50, P51, P58, P59 and P62. | P16 to P18, P38, P53, P63 |
| trials of [the new stories](../journal/0590-the-check-grows.md), with `--minutes` 0.7 or 1 and the seeds 731727678, 3197230565, 576990298 and 2993753509 | not counted | **P40, P44, P45, P56** | |

Every other promise held in the first row, and P21 has lapsed. P38, P53 and P63 held in the second.

| what happened | broke | bug |
|---|---|---|
| Beside a dead member, three replacements did not get in sync in 150 s. Their volumes worked. | P27 | [unconfirmed starts](../journal/0200-unconfirmed-beside-a-dead-peer.md) |
| Beside f full servers and f dead ones, overwrites hung. | P35 | H8 |
| A sharer's reads hung, since the manager had died just after another sharer was detached. | P43 | H25 |
| A dead holder's write appeared after its standby had read the block: 4 times after plain kills, and 299 times with late Commits. | P40 | L26 |
| A write on a connection that had been given up replaced a later one: behind a proxy, with a late FIN, and once on a Unix socket. | P45 | L7, N362 |
| A deleted volume came back under an old copy of the manager, and its URI worked. | P44, P56 | L13 |

**The failure of `chores` was the recorder's.** All the story's claims held, its history of 87,000 calls is clean, and no call was left unanswered. But the recorder did not
exit. It was examined while it still ran: it had no connection, and was dialling a gateway that the story had killed. That is fixed.

### The runs up to 46c1bcb

The same checker made these, on builds of the `dev` profile and a busy machine. No acknowledged write was lost except behind a proxy, no process crashed, and every control that was played failed as it must.

| build | arguments | recorded calls | broken |
|---|---|--:|---|
| e671a6a | `--minutes 1 --seed 3482950446`, with 10 runs | not counted | **P41, P42, P45** |
| 285ef4a | the whole check, `--with-audit --minutes 1 --jobs 4 --seed 44768508` | 616,000 | **P24, P27, P35, P41, P42, P43, P45.** P32 by an error of the check. |
| e8ce042 | `--minutes 1 --seed 3007839457`, with 16 runs | 136,000 | **P27, P35, P45** |
| e8ce042 | the audit's `successions`, `--minutes 3 --seed 2639979213` | 46,000 | A command failed. The history is clean. |
| e8ce042 | the audit's `storms`, `--minutes 3 --seed 2535149436` | 93,000 | none |
| **46c1bcb** | **the whole check,** `--with-audit --jobs 6 --seed 3738756534` | 1,430,000 | **P27, P35, P45.** P33 and P34 by an error of the check. |
| 46c1bcb | the audit's `successions`, `--minutes 3 --seed 2639979213` | 94,000 | none |
| 46c1bcb | `--only declared_proxy --seed 3738756534`, which sets `behind_proxy` | 200 | none |

At 46c1bcb, P16 to P18 were not checked, P21 has lapsed, and each of the other 54 promises held. The calls of the audit's parts and of the power cuts are not counted in the whole check's.

| what happened | broke | bug | at 46c1bcb |
|---|---|---|---|
| Beside a dead member, three replacements did not get in sync in 150 s. Their volumes worked. | P27 | [unconfirmed starts](../journal/0200-unconfirmed-beside-a-dead-peer.md) | **seen** |
| Beside f full servers and f dead ones, overwrites hung. | P35 | H8 | **seen** |
| Behind a proxy, with default settings, a departed client's write replaced its successor's acknowledged one. | P45 | L7 | **seen** |
| A sharer's reads hung, since the manager had died just after another sharer was detached. | P43 | H25 | |
| A standby's reads hung for 40 s after its holder was killed. At e8ce042 they ended after up to 27 s. | P41, P42 | new, from [L26's fix](../journal/0126-a-standby-and-a-dead-holder.md) | |
| A small disk that had been paused for 10 s was not in sync after 150 s of load. | P24 | [N521](../journal/0521-a-short-double-write-file.md), from L27's fix | |
| `volume attach --standby` failed, because its standby had already taken over. | | [N595](../journal/0595-a-standby-that-took-over-at-once.md) | |

To find the cause of P24's failure, its story was repeated with the same seed. It failed twice more at 285ef4a and once at 20bc1a9, and passed twice at 0551526 and once at 46914a8.

**The two errors of the check** were [corrected](../journal/0590-the-check-grows.md), and `stays` at 4+2 and `sharers` then passed with the same seeds and builds. The runs of `stays` had drawn no lie for which a server can be named. In `sharers`
the accused was the lying client, which the check did not recognise under the name that it has after `node remove`.

### The run at 11ca41c

Another checker, who wrote no code, ran the whole check with `--with-audit --jobs 6 --seed 784291111`, and recorded 1,303,000 calls. It broke **P27, P35 and P45,** each as at 46c1bcb. P16 to P18 were not checked, P21 has lapsed, and the other promises held.
The fixes of N742 and N760 came later.

### The runs at a51b7dc

Another checker made these, and those on two later builds, who wrote none of the product. The later ones include [new stories](../journal/0919-the-check-plays-newer-faults.md). The builds were of the `dev` profile,
and the machine's load was three to nine times its number of cores. No process crashed. No answer was wrong, except behind a proxy. Every control that was played failed as it must.

| build | arguments | recorded calls | broken |
|---|---|--:|---|
| **a51b7dc** | **the whole check as it was then,** `--with-audit --jobs 4 --seed 2297960871` | 520,000 | **P24, P27, P35, P45.** P54 to P56 by an error of the check. `linux` and its control could not fetch their kernel. |
| a51b7dc | `--only linux`, and the corrected `managers`, with that seed | not counted | none |
| a51b7dc | trials of the new stories while they were written, with the seeds 2340121050, 152068400, 1969545062, 1, 2 and 5 | not counted | **P35, P55, P56.** Six runs stopped at errors of those stories. |
| 6c49e3d | `--with-audit --jobs 6 --seed 1745995629`, stopped after 50 of its 76 runs in favour of a newer build | 249,000 | **P24, P35, P45, P55, P56.** The audit's `abuse` failed, which prints as P31, P57 and P62. |
| 6c49e3d | the changed `abuse`, with that seed | 52,000 | none |
| **681a9d6** | **the whole check,** `--with-audit --minutes 1.5 --jobs 9 --seed 38826579` | 372,000 | **P19, P24, P35, P45.** The audit's `chores` failed, which prints as P30, P50, P51, P58, P59 and P62. |
| 681a9d6 | `--only behind_lived_in tail`, with that seed, at half the load | not counted | none. The server was in sync after 38 s, which does not clear the three failures. |

At 681a9d6, P16 got no verdict, P17 and P18 were not checked, P21 has lapsed, and the other 49 promises held. The calls of the audit's parts and of the power cuts are not counted in the whole check's.

| what happened | broke | bug | a51b7dc | 6c49e3d | 681a9d6 |
|---|---|---|:-:|:-:|:-:|
| With 2f servers down, reads hung after a gateway's restart, at both codes. | P19 | the price of [N643's fix](../journal/0643-a-former-liars-hidden-piece.md) | | | **seen** |
| A small disk that had been paused for 10 s was not in sync after 150 s of load. It had done 93 to 99%, and crept on. | P24 | [N911](../journal/0911-a-server-that-is-slower-than-the-load.md) | seen | seen | **seen** |
| Beside f full servers and f dead ones, overwrites hung. | P35 | H8 | seen | seen | **seen** |
| Behind a proxy, with default settings, a departed client's write replaced its successor's acknowledged one. | P45 | L7 | seen | seen | **seen** |
| A deletion that had failed with "not in force" later took the volume from its holder, with no liar and after a plain `resume`. | P55, P56 | [N910](../journal/0919-the-check-plays-newer-faults.md) | seen | seen | |
| Beside a dead member, three replacements did not get in sync in 150 s. | P27 | unconfirmed starts | seen | | |
| After a gateway's restart on full disks, twelve holders were fenced. That was one run of four. | P35 | N684 | seen | | |

**`managers`** gave a command before any of the restarted managers had opened its port, which is no fault of theirs. Its history is clean.

**`abuse`** could not read 576 MiB of full disks within its limit of 20 s, and then deleted the volume. Its writes had run at 10 MB/s. In the second run they were four times as fast, and the reads took 5 s.
So the failure fits a slow machine, but a stall is not ruled out. The story's other claims held. That second run gave each read a limit of its own, which was looser.
The old limit [is back](../journal/1100-changed-tests-and-their-second-reader.md), and the story has passed with it and that seed.

**`chores`** found two rate limits too slow: 16.4 and 12.9 s, where it allows 9 to 12 s. Its other claims held, and its history is clean. The first of those loads was then run four times on each of a51b7dc and 681a9d6,
side by side, and took 9.9 to 10.2 s on both. So this too fits a slow machine, and is not proven. The check is unchanged.

**P16** got no verdict in any run, since the p99.9 latency was up to 33 times the median with no fault at all.

These long runs were made at a51b7dc, and **all passed:**

| run | seed | what it did |
|---|--:|---|
| `torture --duration 3600` | 1646519119 | 528 rounds, and 7.7 million calls, of which the slowest took 12.0 s |
| `torture --duration 3600 --code 8+4` | 367272175 | 337 rounds, and 6.6 million calls, of which the slowest took 9.6 s |
| `cuts.py --cuts 100`, with deletions | 249860427 | 1.3 million records, and 2.3 million sectors undone |

### The runs at 5292516 and dc7d4ad

Another checker made these, who wrote none of the product and changed no check. The builds were of the `dev` profile, and the machine's load was two to six times its number of cores.
No process crashed. No answer was wrong, except behind a proxy. Every run finished, none was repeated, and every control failed as it must.

| build | arguments | recorded calls | broken |
|---|---|--:|---|
| **5292516** | **the whole check,** `--with-audit --jobs 6 --seed 1547563311` | 640,000 | **P19, P27, P35, P45** |
| dc7d4ad | `--jobs 5 --seed 1708759984 --parts moves power stays liars full deletions restore reconnects fences two-f blackout standbys control` | 244,000 | **P19, P27, P35, P45** |
| dc7d4ad | the audit's `managers` and `bounds`, with that seed | not counted | none |
| dc7d4ad | the audit's `successions`, `--minutes 2 --seed 1943873883` | 53,000 | none |
| dc7d4ad | the audit's `storms`, `--minutes 2 --seed 2303261849` | 55,000 | none |
| dc7d4ad | `torture --duration 180 --seed 745608102` | 385,000 | none |
| dc7d4ad | `torture --duration 180 --code 8+4 --seed 1918326722` | 298,000 | none |

At 5292516, P16 got no verdict, P17 and P18 were not checked, P21 has lapsed, and the other 55 promises held. The first two rows do not count the calls of the audit's parts or of the power cuts. Both builds broke the same claims:

| what happened | broke | bug |
|---|---|---|
| With 2f servers down, reads hung after a gateway's restart, at both codes. | P19 | the price of [N643's fix](../journal/0643-a-former-liars-hidden-piece.md) |
| Beside a dead member, three replacements did not get in sync in 150 s. Their volumes worked. Some first members stayed unconfirmed too, since that member had died within about a second of the volume's creation. | P27 | unconfirmed starts, whose cure [N930](../journal/0930-a-false-first-start.md) has undone |
| Beside f full servers and f dead ones, overwrites hung. | P35 | H8 |
| Behind a proxy, with default settings, a departed client's write replaced its successor's acknowledged one. | P45 | L7 |

**P24 held, which does not clear [N911](../journal/0911-a-server-that-is-slower-than-the-load.md).** The small disk was in sync after 31 s, at a load of about three times the cores.

### The runs at b7eeade and 15ccfb8

**A whole run at b7eeade, with the seed 1229999329, was interrupted, and its logs are lost.** All that is known of it is that the audit's `abuse` failed its claim "full disks lose nothing" on its limit of 20 s.
That led to [N1140](../journal/1140-a-departed-write-that-waits-for-room.md).

Another checker, who wrote none of the product and changed no check, made the run at 15ccfb8. The build was of the `dev` profile, and the machine's load was about two to four times its number of cores.
No process crashed. No answer was wrong, except behind a proxy. All 76 runs finished, none was repeated, and every control failed as it must.

| build | arguments | recorded calls | broken |
|---|---|--:|---|
| **15ccfb8** | **the whole check,** `--with-audit --jobs 6 --seed 92020145` | 970,000 | **P19, P27, P35, P45** |

P16 got no verdict, since the p99.9 latency was 8 to 17 times the median with no fault at all. P17 and P18 were not checked, P21 has lapsed, and the other 55 promises held. The row does not count the
534,000 calls of the audit's parts, or those of the power cuts and the controls. The audit's random parts and `torture` were not run. Each failure is a known issue:

| what happened | broke | bug |
|---|---|---|
| With 2f servers down, reads hung after a gateway's restart, at both codes. | P19 | the price of [N643's fix](../journal/0643-a-former-liars-hidden-piece.md) |
| Beside a dead member, three replacements did not get in sync in 150 s. Their volumes worked. | P27 | [unconfirmed starts](../journal/0200-unconfirmed-beside-a-dead-peer.md) |
| Beside f full servers and f dead ones, overwrites hung. | P35 | H8 |
| Behind a proxy, with default settings, a departed client's write replaced its successor's acknowledged one. | P45 | L7 |

**`abuse` passed, but narrowly.** Its reads of the full disks took about 18 s of their 20, and this build has no fix for N1140. The log does not show how much of that time they waited.

**P24 held, which does not clear [N911](../journal/0911-a-server-that-is-slower-than-the-load.md).** The small disk was in sync 64 s after its pause.

### The run at fb09e22

Another checker made this, who wrote none of the product and changed no check. The build was of the `dev` profile, and the machine's load was about three to nine times its number of cores.
No process crashed. No answer was wrong, except behind a proxy. All 76 runs finished, none was repeated, and every control failed as it must.

| build | arguments | recorded calls | broken |
|---|---|--:|---|
| **fb09e22** | **the whole check,** `--with-audit --jobs 6 --seed 2051934431` | 841,000 | **P19, P27, P35, P45** |

P16 got no verdict, since the p99.9 latency was 11 to 61 times the median with no fault at all. P17 and P18 were not checked, P21 has lapsed, and the other 55 promises held. The row does not count the
332,000 calls of the audit's parts, or those of the power cuts and the controls. The audit's random parts and `torture` were not run. The same claims failed as at 15ccfb8, and each is a known issue:

| what happened | broke | bug |
|---|---|---|
| With 2f servers down, reads hung after a gateway's restart, at both codes. | P19 | the price of [N643's fix](../journal/0643-a-former-liars-hidden-piece.md) |
| Beside a dead member, three replacements did not get in sync in 150 s. Their volumes worked. | P27 | [unconfirmed starts](../journal/0200-unconfirmed-beside-a-dead-peer.md) |
| Beside f full servers and f dead ones, overwrites hung. | P35 | H8 |
| Behind a proxy, with default settings, a departed client's write replaced its successor's acknowledged one. | P45 | L7 |

**`abuse` read the full disks in about 6 s of its 20,** at this run's highest load. This build has the fix of [N1140](../journal/1140-a-departed-write-that-waits-for-room.md). At 15ccfb8 those reads took 18 s,
but one run of each does not prove that this bug was the cause.

**P24 held, which does not clear [N911](../journal/0911-a-server-that-is-slower-than-the-load.md).** The small disk was in sync 25 s after its pause.

### The run at e950a04

Another checker made this after the fix of [N1210](../journal/1210-losses-that-were-found-one-by-one.md), and wrote none of the product and changed no check. The build was of the `dev` profile, and the machine's load was about two to six times its number of cores.
No process crashed. No answer was wrong, except behind a proxy. All 76 runs finished, none was repeated, and every control failed as it must.

| build | arguments | recorded calls | broken |
|---|---|--:|---|
| **e950a04** | **the whole check,** `--with-audit --jobs 8 --seed 882435381` | 935,000 | **P19, P27, P35, P45.** One claim of `full_and_forgetful` failed, which prints as **P24 and P25.** |

P16 got no verdict, since the p99.9 latency was 17 to 34 times the median with no fault at all. P17 and P18 were not checked, P21 has lapsed, and the other 53 promises held. The row does not count the
449,000 calls of the audit's parts, or those of the power cuts and the controls. The audit's random parts and `torture` were not run. P19, P27, P35 and P45 broke in the same claims as at fb09e22, which are known issues.

**The failure of `full_and_forgetful` is new, and comes from N1210's fix.** The story rots a stopped server's disk, starts the server, and demands that `stonework scrub` reports damage and that the server gets back what it held.
The server began a pass of its own 0.35 s before the order reached it. `server list` showed 1,543 damaged for it, but the command reported 0, where it had reported 1,526 at fb09e22.
The rot was repaired: the server lacked none of its 176 samples, the story's other claims held, and its record is clean. That fix was then undone, so the product was again that of fb09e22.

### The run at 16006cf

This build had N1210's fix too, with the fixes of N1211 and N1212, all of which were then undone. It was of the `dev` profile.
No process crashed. No answer was wrong, except behind a proxy. All 76 runs finished, and every control failed as it must.

| build | arguments | recorded calls | broken |
|---|---|--:|---|
| **16006cf** | **the whole check,** `--with-audit --seed 686831884` | 1,407,000 | **P19, P27, P35, P45** |

P16 got no verdict, since the p99.9 latency was 10 to 20 times the median with no fault at all. P17 and P18 were not checked, P21 has lapsed, and the other 55 promises held. The row does not count the
427,000 calls of the audit's parts, or those of the power cuts and the controls. The same claims failed as at fb09e22. `full_and_forgetful` passed.

### The run at b8cb7f9

Another checker made this, who wrote none of the product and changed no part of this check. The product is that of fb09e22. The build was of the `release` profile, and the machine's load was about two to five times its number of cores.
No process crashed. No answer was wrong, except behind a proxy. All 76 runs finished, none was repeated, and every control failed as it must.

| build | arguments | recorded calls | broken |
|---|---|--:|---|
| **b8cb7f9** | **the whole check,** `--with-audit --jobs 6 --seed 3577624166` | 867,000 | **P19, P27, P35, P45** |

P16 to P18 got no verdict, P21 has lapsed, and the other 55 promises held. The row does not count the 521,000 calls of the audit's parts, or those of the power cuts and the controls.
The audit's random parts and `torture` were not run. Each failure is a known issue:

| what happened | broke | bug | what shows that cause |
|---|---|---|---|
| With 2f servers down, reads hung after a gateway's restart, at both codes. | P19 | the price of [N643's fix](../journal/0643-a-former-liars-hidden-piece.md) | The gateway had its new generation at once, and reads had ended beside the same dead servers before its restart. At 8+2, where m members suffice for an early read, the same story's reads ended in 0.5 s. |
| Beside a dead member, three replacements did not get in sync in 150 s. Their volumes worked. | P27 | [unconfirmed starts](../journal/0200-unconfirmed-beside-a-dead-peer.md) | Each said that it waited for a confirmation, and named only the dead member. |
| Beside f full servers and f dead ones, overwrites hung. | P35 | H8 | The volume had been written after that server was full. Its reads ended, and so did all calls once the dead server was back. |
| Behind a proxy, with default settings, a departed client's write replaced its successor's acknowledged one. | P45 | L7 | There were 12 violations for 12 connections that were given up, and none with `behind_proxy` or without a proxy. |

**P58 and P61 held in this run, but aimed tests break them.** The threat model admitted both cases, and they are now known issues:
[N1301](../journal/1301-a-revoked-admin-reads-the-lists.md) and [N1300](../journal/1300-slow-links-take-a-gateways-memory.md).

**No run has shown that P16, P17 or P18 holds,** and [PERFORMANCE](PERFORMANCE.md) and [SCALE](SCALE.md) report all three as missed.

- **P16** needs a quiet machine. Beside a slow server the p99.9 latency was 11 to 16 times the median, but with no fault it was 9 to 16 times, so the check cannot blame that server.
- **P17** needs a quiet machine too, and a second, crash-only build, so it is no part of the check. It was measured once beside this run, by `stonework-lab performance --only intake,verification-4k,verification-64k`.
  One server took in 852 MB/s, and the crash-only one 938, which are medians of three. That is 0.91 of the rate, but at less than half of the 2 GB/s that the promise names.
  Whole requests took 12 to 14% more CPU time than in the crash-only build. Their rates were 0.77 to 1.30 of its rates, which is too noisy to judge.
- **P18** needs many machines, and this run had one.

### The run at f034c9c

Another checker made this, who wrote none of the product and changed no part of this check. The build was of the `release` profile, and the machine's load rose to nine times its number of cores.
In one sample, some minutes after the two timed failures below, the nodes of all eight runs together got 1.6 cores, and their threads waited for a core seven times as long as they ran.
No process crashed. No answer was wrong, except behind a proxy. All 76 runs finished, and every control failed as it must.

| build | arguments | recorded calls | broken |
|---|---|--:|---|
| **f034c9c** | **the whole check,** `--with-audit --jobs 8 --seed 3870028407` | 376,000 | **P19, P27, P35, P36, P45.** The audit's `abuse` and `chores` each missed one limit of time, which prints as **P30, P31, P50, P51, P57, P58, P59 and P62.** |

P16 to P18 got no verdict, P21 has lapsed, and the other 46 promises held. The row does not count the 334,000 calls of the audit's parts, or those of the power cuts and the controls. The audit's random parts and `torture` were not run.

P19, P27, P35 and P45 broke in the same claims as at b8cb7f9, and their records show the same causes.

**P36 is newly broken, by [N1270](../journal/1270-what-surveys-cost.md).** Beside a full server and a dead one, all reads of a volume that had been written past the full one ended in 0.2 s. After the gateway's restart it had its new generation at once,
and `status` did not name the volume as unserved, but the same 32 reads hung. They ended 1.6 s after the dead server's start. The volume has 2,048 blocks, which is below N1272's limit.
The fixes of N1312, N1314 and N1340 came after this run. So did a first cure of N1270, which [was undone](../journal/1270-what-surveys-cost.md#a-cure-that-was-undone) before the next one.

**The failure of `chores`** was one claim, which concerns P51: 2,000 writes at a limit of 200 a second took 13.0 s, where 12 s are allowed. The limit held and no write failed. The story keeps 16 writes in flight, and the recorder's writes to other volumes
then took 0.12 s on average, which allows fewer than 200 a second. So the machine was too slow for that claim. The other claims held, and the history is clean.

**The failure of `abuse`** was one claim, "full disks lose nothing", which concerns P35. Its read of 544 MiB was stopped after 20 s, and left no output. The story then deleted the volume, so that data was never compared. The other claims held, and the history is clean.
**The cause is not proven.** The read follows a write that was given up while it waited for room, so it may have waited for that write. To tell that from a slow machine, five more clusters played this story with a longer limit, and three of them
gave up a write again before each further read. They had a larger share of the machine. All 39 reads were right, and took 3.3 to 13.7 s, which was spread over their parts. That fits a slow machine, and does not undo the failure.

### The run at daebb36

Another checker made this, who wrote none of the product and changed no part of this check. The build has the fixes of N1312, N1314, N1331, N1333 and N1340. It was of the `release` profile, and the machine's load was three to six times its number of cores.
No process crashed. No answer was wrong, except behind a proxy. All 76 runs finished, none was repeated, and every control failed as it must.

| build | arguments | recorded calls | broken |
|---|---|--:|---|
| **daebb36** | **the whole check,** `--with-audit --jobs 8 --seed 1234411652` | 735,000 | **P19, P27, P35, P36, P45** |

P16 to P18 got no verdict, P21 has lapsed, and the other 54 promises held. The row does not count the 344,000 calls of the audit's parts, or those of the power cuts and the controls. The audit's random parts and `torture` were not run.
No story of the check aims at N1331 or N1333, or at their prices. Each failure is a known issue, in the same claim as at f034c9c:

| broke | bug | what shows that cause |
|---|---|---|
| P19 | the price of N643's fix | At both codes, reads ended beside the same dead servers before the gateway's restart. After it, the gateway had its new generation at once, and `status` named the volume as unserved. |
| P27 | unconfirmed starts | Each of the three replacements waited for a confirmation, and named only the dead member. Their volumes worked. |
| P35 | H8 | The volume had been written past the full server. Its reads ended beside the dead one, and only its overwrites hung. |
| P36 | N1270 | The gateway had its new generation at once, and `status` did not name the volume as unserved. All 32 reads hung, also those of ranges with no unfinished write, which H8 does not explain. Once the dead server was back, they took 0.6 s. |
| P45 | L7 | There were 12 violations for 12 connections that were given up, and none with `behind_proxy` or without a proxy. |

**The two timed failures at f034c9c did not recur,** under a load of about 190 on 32 cores. The read of 544 MiB in `abuse` was right and took about 3 s, and the 2,000 writes in `chores` took 10.6 s. That fits a slow machine as their cause, and does not prove it.

### The run at 777f3f8

Another checker made this, who wrote none of the product and changed no part of this check. The build has the present fix of [N1270](../journal/1270-what-surveys-cost.md). It was of the `release` profile, and the machine's load was one to five times its number of cores.
Since daebb36, the developers have made the set-ups wait for their servers, and for a process to catch a signal before it gets one. No claim has changed.
No process crashed. No answer was wrong, except behind a proxy. All 76 runs finished, none was repeated, and every control failed as it must.

| build | arguments | recorded calls | broken |
|---|---|--:|---|
| **777f3f8** | **the whole check,** `--with-audit --jobs 8 --seed 30838573` | 1,162,000 | **P19, P27, P35, P45** |

P16 got no verdict, since the p99.9 latency was 11 to 23 times the median with no fault at all. P17 and P18 were not checked, P21 has lapsed, and the other 55 promises held. The row does not count the
388,000 calls of the audit's parts, or those of the power cuts and the controls. The audit's random parts and `torture` were not run. Each failure is a known issue, in the same claim as at daebb36:

| broke | bug | what shows that cause |
|---|---|---|
| P19 | the price of N643's fix | At both codes, reads ended beside the same dead servers before the gateway's restart. After it, the gateway had its new generation at once, and `status` named the volume as unserved. |
| P27 | unconfirmed starts | Each of the three replacements waited for a confirmation, and named only the dead member. Their volumes worked. |
| P35 | H8 | The volume had been written past the full server. Its reads ended beside the dead one, and only its overwrites hung. |
| P45 | L7 | There were 12 violations for 12 connections that were given up, and none with `behind_proxy` or without a proxy. |

**P36 held in all its 232 checks.** Beside a full server and a dead one, the reads that had hung after the gateway's restart ended in 1.0 s. That does not clear [N1370](../journal/1370-what-is-left-of-n1270.md), which still breaks P36:
in that story the full member does not restart, no move is under way, and the volume has only 2,048 blocks.

The manager's fix of [N1421](../journal/1421-a-quick-takeover-refused-commands.md) came after this run. So six runs that concern the manager were played again at fb32c5d, with the same seed, and broke nothing:
the audit's `managers`, and `restores`, `revoked_after_restore`, `interrupted_recovery`, `late_opens` and `late_commands`. The whole check was not repeated.

### The runs at f0e42d0

Another checker made these, who wrote none of the product and changed no part of this check. The build has the fixes of N1421, N1456, N1460 and [N1376](../journal/1376-a-false-commit.md), since which a write waits for 4f+1 commits.
It was of the `release` profile, and the machine's load was about three to five times its number of cores. No process crashed. No answer was wrong, except behind a proxy. All 76 runs finished, and every control failed as it must.

| build | arguments | recorded calls | broken |
|---|---|--:|---|
| **f0e42d0** | **the whole check,** `--with-audit --jobs 8 --seed 2971174404` | 553,000 | **P19, P27, P35, P45** |
| f0e42d0 | `cuts.py --cuts 100 --seed 1032813064`, at the same time | 1,112,000 | none, with 1.9 million sectors undone |

P16 got no verdict, since the p99.9 latency was 11 to 57 times the median with no fault at all. P17 and P18 were not checked, P21 has lapsed, and the other 55 promises held. The first row does not count the
451,000 calls of the audit's parts, or those of its own power cuts and the controls. The audit's random parts and `torture` were not run. Each failure is a known issue, in the same claim as at 777f3f8:

| broke | bug | what shows that cause |
|---|---|---|
| P19 | the price of N643's fix | At both codes, reads ended beside the same dead servers before the gateway's restart. After it, the gateway had its new generation at once, and `status` named the volume as unserved. |
| P27 | unconfirmed starts | Each of the three replacements waited for a confirmation, and named only the dead member. Their volumes worked. |
| P35 | H8 | The volume had been written past the full server. Its reads ended beside the dead one, and only its overwrites hung. |
| P45 | L7 | There were 12 violations for 12 connections that were given up, and none with `behind_proxy` or without a proxy. |

**N1376's fix broke no further claim.** The only writes that had to end and did not were the eight of P35, which hung before that fix too. No story of the check aims at the stalls that its journal entry lists as its price.

**P24 held narrowly, which does not clear [N911](../journal/0911-a-server-that-is-slower-than-the-load.md).** The small disk was in sync 138 s after its pause, where 150 s are allowed and 777f3f8 took 22 s. To see whether N1376's fix had slowed it,
`behind_lived_in` was then played six times side by side, with the same seed and under a like load. This build took 49, 53 and 57 s. A build from before that fix took 61 and 86 s, and **once broke P24,** since it was still rebuilding after 150 s.
So the delay fits N911 on a busy machine, and nothing points to the fix.

### The run at e37b688

Another checker made this, who wrote none of the product and changed no part of this check. The build has the [partial fix of N1480](../journal/1481-a-change-of-key-that-is-found-in-part.md), which is the only change to the product since f0e42d0.
It was of the `release` profile, and the machine's load was about three to six times its number of cores. No process crashed. No answer was wrong, except behind a proxy. All 76 runs finished, none was repeated, and every control failed as it must.

| build | arguments | recorded calls | broken |
|---|---|--:|---|
| **e37b688** | **the whole check,** `--with-audit --jobs 9 --seed 2851433893` | 574,000 | **P19, P24, P27, P35, P45** |

P16 got no verdict, since the p99.9 latency was 10 to 20 times the median with no fault at all. P17 and P18 were not checked, P21 has lapsed, and the other 54 promises held. The row does not count the
394,000 calls of the audit's parts, or those of the power cuts and the controls. The audit's random parts and `torture` were not run. Each failure fits a known issue, and all but P24 are in the same claim as at f0e42d0:

| broke | bug | what shows that cause |
|---|---|---|
| P19 | the price of N643's fix | At both codes, reads ended beside the same dead servers before the gateway's restart. After it, the gateway had its new generation at once, and `status` named the volume as unserved. |
| P24 | [N911](../journal/0911-a-server-that-is-slower-than-the-load.md) | In `behind_lived_in`, the small disk was still rebuilding 150 s after its pause. It was in sync 6 s later, by when the story had paused one of its peers. The volumes worked. A build from before N1376's fix broke the same claim, as told above. |
| P27 | unconfirmed starts | Each of the three replacements waited for a confirmation, and named only the dead member. So did one original member, which had started only seconds before that death. Their volumes worked. |
| P35 | H8 | The volume had been written past the full server. Its reads ended beside the dead one, and only its overwrites hung. |
| P45 | L7 | There were 12 violations for 12 connections that were given up, and none with `behind_proxy` or without a proxy. |

The promises on managers, restores and revoked keys, P54 to P59, all held. No story of the check aims at a change of key that a recovery finds in part, so only the manager's own tests show that N1480's fix works.

### The last long runs

The developers made these, on a machine with a load of two to nine times its cores. Only the rows that say so are repeats, and no answer was wrong. The *trial* build was 15ccfb8 with the first forms of the fixes of N1051, N1054, N1140 and N1160.
The rows of daebb36 ran on the product code of that commit.

| build | run | seed | result |
|---|---|--:|---|
| e007cca | `cuts.py --cuts 100` | not kept | Passed, with 1.0 million records. |
| e007cca | `torture --duration 3600`, at 4+2 and at 8+4 | 316136711, 2306920029 | **No verdict.** The machine was shut down after 341 and 187 rounds or more. |
| trial | `torture --duration 3600` | 3485859732 | Passed: 593 rounds, and 8.9 million calls, of which the slowest took 5.4 s. |
| trial | `torture --duration 3600 --code 8+4` | 1693575271 | Passed: 390 rounds, and 8.3 million calls, of which the slowest took 9.3 s. |
| fb09e22 | `torture --duration 1500` | 1316867991 | Passed: 260 rounds, and 3.1 million calls, of which the slowest took 5.1 s. |
| fb09e22 | `torture --duration 1500 --code 8+4` | 893460752 | **Failed in round 114,** after 2.5 million calls. A server whose files had been cut short was not in sync after 120 s ([N1210](../journal/1210-losses-that-were-found-one-by-one.md)). |
| fb09e22 | `cuts.py --cuts 100` | 418207733 | Passed, with 1.6 million records, and 2.9 million sectors undone. |
| e950a04 | `torture --code 8+4`, as the repeat of that failure | 893460752 | Passed: 159 rounds, and 3.8 million calls, of which the slowest took 7.1 s. This build had N1210's fix, which was then undone, so the run says nothing of the second fix. |
| f034c9c | `torture --duration 3600` | 1375208838 | Passed: 582 rounds, and 7.7 million calls, of which the slowest took 26.8 s. The load reached nine times the cores. |
| f034c9c | `torture --duration 3600 --code 8+4`, as the repeat with N1210's second fix | 893460752 | Passed: 352 rounds, and 6.9 million calls, of which the slowest took 11.1 s. |
| 2bc9bd5 | `cuts.py --cuts 100`, as a repeat after the store's last fixes | 418207733 | Passed, with 1.4 million records, and 2.8 million sectors undone. |
| daebb36 | `torture`, for 33 minutes at 4+2 | 2015209982 | Passed: 313 rounds, and 4.6 million calls, of which the slowest took 7.1 s. |
| daebb36 | `torture`, for 33 minutes at 8+4 | 1646436426 | Passed: 194 rounds, and 4.5 million calls, of which the slowest took 6.2 s. |
| daebb36 | the system tests, six times on a busy machine | | **One test failed once.** Its set-up had opened an attachment that it had just revoked ([N1420](../journal/1420-a-test-opened-a-revoked-attachment.md)). |

The simulator ran 1,004,000 fresh seeds at 30069d8, which was before the fixes of N1110, N1112, N1190 and N1276. **Eight failed,** none with a wrong answer. The seeds of N1190 and N1191 now pass.

| code | seeds | failed |
|---|--:|---|
| 4+2 | 880,000 | 1700103055 (N1120), 3700224328 and 3700369855 (N1190), 3700246457 (N1191) |
| 8+2 | 80,000 | none |
| 8+4 | 40,000 | 702040485 and 3702061848 (N1130) |
| 16+4 | 4,000 | 703000360 and 703000382 (N835) |

Before that, about 250,000 seeds at 2eabdee gave three stalls: two of N1120, and one of N1130.
Later, [a search of 30,900](../journal/1341-a-write-and-a-trim-split-a-quota.md) gave three stalls, and [one of 275,000](../journal/1470-placeholders-use-up-a-budget.md) gave five.

On the present protocol, at 98a46d6, the first 900,000 seeds of a further search over all codes gave **twelve stalls,** and no wrong answer. Each of those runs had more than f faults at once. [The journal](../journal/1471-an-overdue-source-beside-a-lost-block.md) explains ten.
The eleventh, 3823101008 at 4+2, is N1277: a close waits beside three sources and a liar that sends no list, and ends under the mutant `all_heard_holders_may_be_sources`. The twelfth is [N1473](../journal/1473-a-run-that-does-not-settle.md).

## What the first audit missed

The first audit made seven million calls, on one machine and on twenty, and saw no wrong answer. Neither did 350,000
random seeds of the simulator. Then a hostile review read the code of 8d42090, and broke the promises with no more than
f faulty servers:

- The review **lost an acknowledged write** in two ways: with an old disk followed by a liar, and with a server that was
  given its former position in a group too early.
- It got a **stale read**, with one liar and a retired key.
- It **stalled a block or a volume for good**, in three ways.
- A guest that was started as the documents advised **read and overwrote its neighbour's disk**.

All of these are fixed, and each attack is now a test ([the journal](../journal/0056-closing-a-generation.md)). The
attacks on the protocol each needed a few rare events in one order, which random faults do not produce. The audit missed
the last one because it ran no guest, and opened volumes by name, which was the hole itself. The audit is no more likely
to find such an order of events today, so it does not replace a review.

## How it works

[`lab/audit`](../lab/audit) has its own NBD client, recorder and checker, in plain Python. It installs each cluster as an
admin would, with `init`, `token` and `join`. The only thing that it borrows from the project's other tests is the lying
servers and clients.

Clients read, write and zero three volumes through two gateways: a shared one, and exclusive ones with blocks of 4 and
64 KiB. Half of the calls go to eight hot spots, so that they race. Every write carries bytes that no other write has,
and every byte of every read is compared. For each block or part of a block, the checker then searches for one order of
the calls that explains all their results. If there is no such order, the history is not linearizable.

The audit has these parts. The first three draw their faults at random, round after round. Their servers have a cache
of only 1 MiB, and each link passes through a relay that can hold its traffic back.

| part | what happens |
|---|---|
| `successions` | A holder or a sharer is killed, paused or cut off, just as a burst of writes is acknowledged, half prepared or half committed. At the same moment f servers die, lie, rot or come back with old or empty disks, or any number restart. The volume passes to a new writer, and only then do the old writer's delayed messages arrive. |
| `storms` | Any nodes, including the manager, are killed, paused and cut off, sometimes in one direction only. Meanwhile f servers lie, lose data or are removed, and another may be drained. |
| `full` | Another volume fills the disks until its writes are refused. Holders and servers then die. |
| `disks` | Servers are killed until no quorum is left. Each disk in turn is emptied, rolled back and corrupted. |
| `lies`, `takeovers` | Servers tell each of 11 lies, alone, amid crashes, beside old disks and while volumes change hands. |
| `abuse`, `bounds` | Clients tell each of 14 lies, send garbage to every port, and try to use up a node's memory. |
| `replacement`, `two-dead` | Servers and whole racks die, and are replaced. |
| `chores` | An admin's tasks are done under load: tokens, keys, rolling restarts, attachments, limits, imports and exports. |
| `managers` | The manager is restored from a back-up, started on an old database, moved to etcd and failed over. |
| `must-fail`, `planted` | These show that the check can fail, as described below. |

In the random parts every block is read after each round, and a call that has no answer after four minutes fails the
run. At the end, each set of 2f neighbouring servers is cut off in turn and every block is read again. Those reads need
the pieces of all the other servers, so the audit need not take a server's word that it is in sync.

**The check can fail.** `must-fail` rolls back all the disks of a real cluster at once, which no system survives, and
passes only if the checker objects. `planted` compares the checker's search with brute force on 30,000 small histories,
and has it find each of 12 defects in a toy NBD server. (Each defect gets three seconds, and on an overloaded machine
one of them once went unseen.) Against a build that did not recover quick writes, `successions` found 209 violations in
two minutes.

## Run it

    cargo build --release && PATH=$PWD/target/release:$PATH lab/audit/all.py /tmp/audit --minutes 5

The audit needs curl, openssl, etcd and QEMU's tools. `cargo xtask test` installs them, and may leave etcd in
`target/programs`. `--minutes` is the length of each of the five random runs, `--jobs` is the number of runs at once, and
`--parts` picks some parts. A run that fails leaves its history and every log, and `run.py` plays one part again.

`cargo xtask test` itself runs only [`smoke.py`](../lab/audit/smoke.py), which takes about ten seconds. It shows that the
audit can still install a cluster, record load through one fault and check the record, and that the check can fail.

## The promises

A result is **clean** if the record has no violation. It is **steady** if, besides, no call failed and every volume went
on being read and written. **As described** means that the commands did what the document says.

| promise | made in | checked by | result |
|---|---|---|---|
| **1.** An acknowledged write is never lost. | README | `successions`, `storms`; `disks`, which kills every process at once; [power cuts](#power-cuts) | clean |
| **2.** Reads are linearizable, return only what a client fully wrote, and return zeros for unwritten blocks. | README | every call of every part | clean; steady beside liars |
| **3.** A faulty client's block reads identically for all, or its write is rejected. | README | `abuse`, with and without lying servers. The lying client's own program judges its block, and the audit judges the other volumes | identical; steady |
| **4.** Without a quorum, operations stall or are refused. | README | `disks`, with m servers left and then m − 1 | no write, and then no read, was answered |
| Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | THREAT-MODEL | `storms`; power cuts | clean; errors only at a gateway that had lost its volume |
| A server with an old or empty disk catches up before it answers. | PROTOCOL | `disks`, `successions` | steady; clean |
| Writes go on without f servers, and reads without 2f. | README | `disks`, and the end of each random part | steady; every byte was read, but see finding 6 |
| A write is atomic for each block. | README | every read of several parts of one block | no read was torn |
| A fenced host gets no write acknowledged, and none of its writes appears after the next holder has read the block. | PROTOCOL | `successions`, `takeovers` | clean |
| A standby reads beside the holder, and takes over at its first write. | GUESTS | `successions`, `takeovers` | clean |
| A partial write from the holder's cache is a write like any other, and flow control stops no volume. | CHANGELOG, SCALE | every part. The gateways counted thousands of each | clean; steady |
| Readers, standbys and sharers pause for a close, and get no error. The steward closes a volume that has no holder. | MANAGER | `successions` | clean; see finding 8 |
| Attached volumes work without the manager. | README | `disks` | steady |
| A URI opens one attachment, survives restarts, and ends with that attachment. | GUESTS | `chores` | as described |
| Rot is found and repaired. | STORE | `disks`, `successions`, with up to 1,000 flipped bits in each of a server's files | steady; a second scrub found nothing |
| Full disks refuse only new blocks, and lose nothing. | OPERATING | `full`, `abuse` | clean; see findings 1, 4 and 11 |
| Servers are added, drained and replaced under load, even beside a liar. | OPERATING | `storms`, `chores`, `replacement`, `two-dead` | clean; every drain ended |
| A dead server is replaced after its grace period, but not while many are down. A rack is one fault. | CONFIGURATION, INSTALL | `replacement` | as described |
| A server refuses another server's disk, and a format that it does not know. | INSTALL | `abuse` | as described |
| A rolling restart with `can-stop` causes no error. A token works once. A revoked key has no rights. | INSTALL | `chores` | as described |
| Managers on etcd take over from each other. A restore loses no data and no revocation, and reuses no number. A manager notices that its state is out of date. | MANAGER | `managers` | as described |
| Rate limits hold. Import and export are exact. Servers cannot read what QEMU encrypts. | OPERATING, GUESTS | `chores` | as described |
| Liars are named. The health is not `ok` while a member is down. | OPERATING | `lies`, `disks` | each liar was named, and in `lies` nobody else; but see finding 12 |
| Garbage and bad requests harm nothing. Nobody can use up a node's memory. The web page keeps strangers out. | SECURITY, OPERATING | `abuse`, `bounds` | steady; no log has a panic |

The documents make further promises that the audit does not check. They are listed [at the end](#what-was-not-checked).

## The results

### On one machine

The machine was shared with other work. No run has recorded a wrong answer or a lost write.

| build | runs | result |
|---|---|---|
| several, as the present store and quick writes arrived | 2.6 million calls, in all parts | findings 1 to 7 |
| 02c6a98 | all 16, with 850,000 calls | 13 passed; findings 4, 8 and 9 |
| a later one, without the last part of the fix for finding 8 | all 16 | 13 passed; findings 4, 8 and 9 again |
| 9ef43d0, as a trial with `--minutes 0.5` | all 16, with 850,000 calls | all passed |
| bc942e8, with `--minutes 4` | all 16, with 1.4 million calls | 15 passed; **`full` failed, which is finding 11** |
| fa43341, after one more fix, with `--minutes 4` | all 16, with 1.1 million calls | all passed |

The last row does not clear finding 11. That run drew new seeds, and the fix between the two builds was made for another
defect.

### Power cuts

A killed process keeps its unsynced writes, so only a power cut tests whether a server syncs. Build 9ef43d0 went through
54 cuts of virtual machines, and four partitions, under recorded load. In 47 of the cuts, all servers, the manager and a
gateway lost their power together. The disks were 85% full, the caches held 1/64 of the data, and the journals wrapped
all the time. Clusters at 4+2 took part in all the cuts, and one at 8+4 in the first 22.

**No acknowledged write was lost, no answer was wrong, and no call got an error.** The slowest call took 60 s, on
saturated machines whose next cut came before they had recovered. The developers' checker judged 18 million operations
on blocks, and the audit's own judged 437,000 calls. The latter objected only to two reads that our script had abandoned
at a cut. [The journal](../journal/0095-power-cuts-and-the-last-audit.md) has the details.

These cuts drop what the page cache has not synced. They spare `O_DIRECT` writes, which the store normally uses, and they
tear no page. So most of the clusters ran with `O_DIRECT` taken away, and only those show that the store's syncs are
there. A cluster with its syncs taken away too did not survive its first cut, which shows that the test can fail.

### Hours of random faults

[`stonework-lab torture`](LAB.md#torture) is not part of the audit, since the developers wrote it. Its long runs are
recorded here because they bear on the same promises.

| build | code | result |
|---|---|---|
| the first with quick writes | 4+2 | **Failed its check on 448 blocks,** in 7.6 million calls. Reads returned bytes that no recorded client had written. |
| 2ed0df5 | 4+2 | **Stopped in round 237,** after 3.8 million calls and with no wrong answer. A sharer waited for the manager, which was cut off. |
| 95a9841 | 4+2 | **Passed:** 682 rounds, and 11.0 million calls, of which the slowest took 4.3 s. |
| 95a9841 | 8+4 | **Passed:** 434 rounds, and 6.6 million calls, of which the slowest took 7.8 s. |

We put the first failure down to finding 5, and so to the test. The reads that the check printed begin half a second
after the steward had closed a generation beside the test's lying client, and promise 3 allows such a client's writes
to take effect. We did not examine every block, so that explanation is likely, and not proven.

In the second, a lying sharer had used up a block's timestamps, and only the manager can begin the generation that
cures that. The README had promised too much. For those runs the test excused such a wait. Timestamps can no longer be
used up, and the excuse is gone ([the journal](../journal/0158-used-up-timestamps.md)).

The two hours that passed had both of those changes to the test. They came before the last few fixes to the code, which
concern catching up and the sync check. After those fixes, at c81dc0f, twelve minutes at each code passed too, with 3.6
million calls in all.

## What it found

[The journal](../journal/0071-the-second-audit.md) has more on the first five findings.

| | finding | state |
|--:|---|---|
| 1 | **A guest that kept writing new blocks to full disks had its overwrites refused too.** The gateway rewrites the blocks of each refused write, and the records of those rewrites used up the store's reserve. | Fixed. The test is `refused_writes_take_no_room_*`. |
| 2 | `attach --force` ends a standby's attachment as well as the holder's, and no document said so. | Documented, in [GUESTS.md](GUESTS.md#live-migration). |
| 3 | **The audit's checker had a hole.** It accepted a dead holder's write that appeared just after the next holder's first read of that block. | Fixed. |
| 4 | **A takeover on full disks stalled a volume.** The dead holder's pending versions counted against the new holder, whose rewrites alone could remove them. | Fixed: [a new holder is not charged for its predecessor](../journal/0079-takeovers-and-records-on-full-disks.md). The seed was 90330911, of `full`. |
| 5 | The lying client that never commits, `hoard`, could mark its writes as quick. A closer may recover such writes, and the test took that for a violation. | Fixed in the test. The mark has since gone, with quick writes. |
| 6 | **With 2f servers cut off, a shared volume's reads waited.** The steward had begun to collect garbage before the manager missed those servers. That fences the sharers, and a close needs m+f members. | Made rarer: the steward [first calls the roll](../journal/0080-a-roll-call-and-stronger-liars.md). A cut that begins during a collection, or up to half a second before one, still causes the wait, and can fail the audit. It is [a stated limit](PROTOCOL.md#8-limits). |
| 7 | **With quick writes, one liar and some crashes stalled a read for four minutes, while the health was `ok`.** | Fixed by [removing quick writes](../journal/0141-blocks-that-waited-after-a-crash.md). The audit no longer allows the wait. |
| 8 | **A standby waited for four minutes beside a holder that could reach the manager, but too few servers.** The manager fenced a holder with an unfinished close only if that holder was silent. | Fixed: the holder is fenced after 120 s in any case, and kept out for 30 s. The seed was 2119537394, of `successions`. |
| 9 | On an overloaded machine, `hoard` was fenced before it had filled its quota, so `bounds` failed. | Fixed in the test's lying client. The check is unchanged. |
| 10 | A lightly loaded gateway grew by 160 MiB in one step, which is the memory that a busy node touches in advance. | Fixed: a node now counts as busy from 128 MiB, instead of 64. |
| 11 | **A server that had been cut off for 35 s was still rebuilding four minutes later, under a light load.** Its disk of 64 MiB had room, and its progress slowed to a crawl near 90%. Every volume worked meanwhile, and the history is clean. A server in the power cuts was slow in a like way, on an idle machine. | **Fixed.** One uncommitted piece held up a full journal for half a second at a time ([the journal](../journal/0154-a-piece-that-pins-the-ring.md)). The seed was 1946389401, of `full`. |
| 12 | Amid partitions, power cuts and overload, correct servers were accused eight times of `flooding`, `invented` or `forgot`. The run of finding 11 has two more such accusations. | Fixed: delay and silence no longer count as evidence of a lie ([the journal](../journal/0173-delay-is-no-evidence.md)). |

The first audit's findings are in [its journal entry](../journal/0047-the-audit.md). One of them, that a correct
server was accused of `flooding`, was fixed with finding 12.

## On separate machines

The first audit also ran on 20 machines, with liars, power cuts, lossy networks and wrong clocks. **That run has not been
repeated with the present takeover or the present store,** except for [the power cuts](#power-cuts). Its scripts cause no
fault of a machine themselves, so you must bring each one about:

    lab/audit/kit.py KIT --managers HOST... --gateways HOST... --servers HOST...    # once; copy KIT to every machine
    lab/audit/host.py up --kit KIT --host HOST --data D --logs L     # on each, managers first; and after a power cut
    lab/audit/witness.py begin --kit KIT --records R                 # on the clients' machine, as are the following
    lab/audit/witness.py before servers-away ...                     # then cause that fault
    lab/audit/witness.py during ...                                  # then undo it, and go on to the next
    lab/audit/witness.py stop ...; lab/audit/witness.py check ...

## What was not checked

This is about the audit's own parts. [The check of the promises](#the-check-of-the-promises) has since played several of these.

**Faults that were not tried**

- Power cuts of real disks: torn sectors, and a disk that reorders writes or lies about a sync. Wrong clocks, since the
  first audit.
- Lies of the auditors' own making. A lie that `lab/lies` does not know was not told, and promise 3 rests on the
  judgement of that code.
- Long runs and large volumes. The volumes had tens of megabytes, and each run took minutes.

**Promises that only the developers' own tests check, if any do**

- All that concerns real guests: QEMU's reconnection, a live migration, and the isolation that a gateway's Unix sockets
  give. The recorder opens its volumes by name, through `named_volumes`, so that it can keep trying at a fenced gateway.
- That a new NBD connection waits for the writes of a dead one. NBD's block status. Merged writes, since the recorder's
  writes are seldom neighbours.
- That abandoned writes are collected, and that a holder is fenced after `holder_grace_seconds`.
- Placement by capacity and `--near`, the warnings about space, and `max_provisioned_percent`.
- That a server does not start without its `mount_point`, or after a read error, and that it survives another program
  filling its file system.
- That a member which holds up its group is replaced after `stall_seconds`.
- The client library, the package, the metrics, the alerts, and the limits on logs.
- Speed, scale, fairness between volumes, and the cryptography.
