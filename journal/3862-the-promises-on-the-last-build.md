# The promises on the last build

A model that wrote none of the product made this check of build 4ada1633, with debug assertions, on real processes. The disks were in memory, and had 1 GiB where a story sets no size. The load was 100 to 570 on 24 cores.
**No record showed a lost write or a wrong answer.** Six runs failed or did not finish.

| build | check | seed | played | recorded calls |
|---|---|---|---|--:|
| 4ada1633 | `strict.py --with-audit --minutes 1 --disk-mib 1024`. The audit's parts take no minutes | 1740123873 | All 121 runs. All twelve controls found their faults. 48 ran twice, since we split the list for fear of a lack of time, and four more as said below | 1,430,000 |
| 22870285 | The further parts of `lab/audit`: `successions` and `storms` at 4+2 and 8+4, `full`, `lies`, `takeovers`, `two-dead` | 722117729 | 8 runs. None failed | 401,000 |
| 22870285 | The new parts, `stays` and `hoarders`, with two minutes | 722117729 | 15 runs. None failed | 162,000 |
| eda35734 | `strict.py --with-audit --minutes 1`, mostly on disks of any size | 1335642104 | 107 runs, of which [seven met faults of the rig](3861-what-had-decayed-in-the-check-of-the-promises.md) | 987,000 |

The runs on the last build counted 819 crashes, 340 pauses, 142 cuts of links and 218 lies, each of one node or of several. They also cut the power 30 times.
We once played `two-dead` at 4+2 by mistake. It needs f = 2, so its writes waited, and that run is not counted.

## The six

Each was played again once the load had fallen below 300, to tell the machine's part from the product's. The second play does not undo the first.

| run | what happened | whose fault | the second play |
|---|---|---|---|
| `sharers` | With no manager, the sharers' reads and writes of one volume hung for 200 s, until it was back. That counts against P43 and P10. | The product's. `gateway_volumes_changing_logs` was 1, so this is most likely [the open bug](2886-sharers-wait-for-a-manager-that-dies-during-a-close.md) of a manager that dies during a close. No log proves that. | Passed. It can fail whenever its kill meets a close. |
| `costs` | A snapshot under load took 1.54 s in the median, where P119 promises less than one. | Probably the load, which was near 550. | 0.27 s, and 0.21 s for 22870285 beside it. |
| `chores` | Limits that should take 10 s took 16.8 and 23.4 s (P51). Its other claims held, though `strict.py` counts a failure against all six of its promises. | Probably the same. | Only that step: 10.0 s each, as for 22870285. |
| `lying_holders` | A command of the lying client met the story's snapshot, and was refused as a conflict. So one attack was not made, and `strict.py` counted that against P5. | The rig's. It is not mended. | Passed. |
| `disks` | It ran out of time after 17 minutes. Its 79,543 calls were linearizable. | The load. | Passed in 182 s. |
| `cut_log_changes` | A load died of a second SIGTERM as it was exiting. | The rig's. It is mended: under repeated signals 10 loads of 10 died, and now none of 50. | Passed. |

## The verdicts

There are 229 promises, and P21 has lapsed. "Held" means only that the faults which were tried broke nothing.

### Broken by an open bug: 28

The runs above play few of these cases. [The bugs' own tests](3900-the-labs-checks-on-the-last-build.md) still fail. None loses data, and only the first gives a wrong answer.

| promises | how | entries |
|---|---|---|
| P55 | After two rollbacks of the manager, a name means an older volume. | [2304](2304-a-name-means-an-older-volume-after-two-rollbacks.md) |
| P7, P42 | A distant host starves beside a near one. | [2891](2891-a-near-sharer-starves-a-distant-one.md) |
| P9, P67 | A volume does not open beside blank disks that gave way, or after a restore. | [2624](2624-new-logs-were-made-on-blank-disks.md), [2405](2405-one-server-refuses-a-restored-manager.md) |
| P10 | A lying holder keeps a volume closed, or holds up a rebuild. | [1700](1700-freeing-litter-and-whole-large-blocks.md), [2214](2214-litter-holds-up-a-rebuild.md) |
| P19, P28 | Reads hang beside 2f dead servers, or behind stalled writes. | [2882](2882-a-rollback-just-after-2f-servers-hang-leaves-its-volume-unreadable.md), [2803](2803-a-pack-beside-dead-servers-leaves-an-old-write-thin.md), [2804](2804-reads-hang-if-2f-servers-die-as-a-close-ends.md), [2322](2322-a-read-hangs-behind-one-stalled-write-on-a-busy-host.md), [1990](1990-the-open-bugs-at-the-swap.md) |
| P22 | A gateway serves a shared volume no more after its twin has died. | [2219](2219-a-dead-twin-keeps-its-claim.md) |
| P26, P27 | A guest never writes, though its two dead servers are replaced. | [2806](2806-a-guest-that-started-beside-2f-dead-never-writes.md) |
| P43, P130 | Reads or writes wait for a manager. | [2886](2886-sharers-wait-for-a-manager-that-dies-during-a-close.md), [2215](2215-a-change-of-logs-waits-for-a-manager.md), [2313](2313-a-snapshots-reader-hangs-without-the-manager.md), [2314](2314-reads-hang-after-servers-restart-without-a-manager.md), [2682](2682-no-member-of-a-hosts-old-record-is-left.md) |
| P36 | An XFS claim cannot be mounted on full disks. | [2324](2324-an-xfs-claim-cannot-be-read-or-emptied-on-full-disks.md) |
| P71, P76 | A server that has always claimed half its size brings ENOSPC early. | [2210](2210-one-small-server-limits-its-groups.md) |
| P58, P59, P104 | A rolled-back manager honours an ended right, or a removal succeeds too early. | [2422](2422-a-snapshot-obeys-a-revoked-admin.md), [2532](2532-an-ended-join-token-admits-an-admin.md), [2875](2875-a-server-is-removed-behind-a-host-that-has-just-opened.md) |
| P85, P132 | A restore takes a gateway's volumes, or leaves a grown volume unspread. | [2824](2824-a-restore-just-after-a-change-of-key-takes-the-guests-disks.md), [2668](2668-a-restore-drops-the-groups-that-a-growth-had-yet-to-add.md) |
| P61, P90 | Memory is not charged, and a flood keeps others out. | [2230](2230-memory-that-nobody-is-charged-for.md), [1990](1990-the-open-bugs-at-the-swap.md) |
| P29, P69, P112 | The health, a scrub or the audit log omits something. | [2680](2680-ok-while-a-programs-calls-hang.md), [2879](2879-a-scrub-forgets-damage-after-a-servers-restart.md), [2820](2820-back-ups-restores-and-migrations-left-no-audit-line.md) |
| P95 | One stalled volume holds up `upgrade`. | [2823](2823-an-old-volume-that-stalls-holds-up-the-upgrade.md) |
| P163 | A repeated CSI clone is refused. | [2530](2530-a-repeated-csi-clone-gets-already-exists.md) |

### Missed on the overloaded machine, and met at a lower load: 2

P51 and P119, as above.

### Not met: 3

P16 to P18 are the aims of speed and scale, which the README lists as not met. `tail` gave no verdict, since the p99.9 was 11 to 129 times the median even with no fault.

### Held: 68

P1 to P6, P8, P11 to P15, P20, P23 to P25, P30 to P35, P37 to P41, P44 to P50, P52 to P54, P56, P57, P60, P62, P63, P77 to P79, P115 to P118, P120 to P129, P134, P196, P230, P231, P244, P280, P281, P284, P286.

Of P5, P30, P50 and P62, see the table of the six. Some held only as far as they were checked: P31 without an unreadable disk, P231 and P284 in their first sentences, P244 on Unix sockets, and P286 without overlaps.

### Not checked here: 127

P64 to P66, P68, P70, P72 to P75, P80 to P84, P86 to P89, P91 to P94, P96 to P103, P105 to P111, P113, P114, P131, P133, P135 to P162, P164 to P195, P197, P198, P240 to P243, P282, P283, P285, P300 to P316.

Most of them have tests of their own, which [the list](../docs/PROMISES.md) names. No direct cases were played for them this time.
