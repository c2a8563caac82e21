# 2900: The promises after the last fix

A model that wrote none of the product made this check of build 705dda3a, on real processes. The disks were in memory, and the load reached seven times the machine's 32 cores.
**No record showed a lost write or a wrong answer. One run failed, on a wait for the manager.** Open bugs break 39 of the 198 [promises](../docs/PROMISES.md), whether or not a run showed them.

| check | seed | played | result |
|---|---|---|---|
| `strict.py --with-audit` | 885052293 | 107 runs, with at least 1,574,000 calls | `disks` failed. All ten controls found their faults. |
| Its last six parts again, begun early for fear of a lack of time | 885052293 | 22 runs, whose calls are not counted twice | None failed. |
| A second recorder: faults, full disks, a liar, and the lives of volumes | 29001 | 4 runs of 420 s | No flag. |
| The same, at 8+4 and with short graces | 29002 | 2 runs of 420 s | No flag. |
| The same, with every disk rolled back | 29003 | 1 run | It flagged a stale read, as it must. |
| Direct cases for promises that those lack | | commands and NBD requests, with their answers logged | See below. |

The second recorder is another model's, and is not in the repository. Five of its six runs checked 292,174 requests, and the sixth made 741 comparisons with an exact model of its volumes.
It excuses EIO for a sharer's write at the place of one on a lost connection or of an earlier refusal, and did so 780 times. Those are open bugs ([2043](2043-errors-after-a-clean-restart.md), [2049](2049-a-refusal-renews-itself.md)).
On full disks it excuses every ENOSPC of a holder, 64 here. It looks for torn blocks only in sole mode, and waits 75 s before it calls a request hung.

## The run that failed

`disks` kills the manager for 5 s, and demands that every volume is read and written meanwhile. Both sharers' writes waited until the manager was back, 5.5 s in all. Their reads were answered, and the record is linearizable.
`strict.py` counts any failure of that run against P25. Its steps with rot passed, and the promise that broke is P43. The run was not repeated.

The kill came 29.6 s after the log's first acknowledged write, and the steward closes a shared log after 30 s. So a close had probably begun, though no log says so.
In a direct test the manager was killed as soon as `gateway_volumes_changing_logs` was 1. Another sharer's read then got no answer in 90 s, in five of six tries. The sixth, and nine other kills outside a close, stopped nothing.

That is the product's wait, and not the harness's. [MANAGER](../docs/MANAGER.md) names it, and [2215](2215-a-change-of-logs-waits-for-a-manager.md) is a holder's form of it. `disks` can fail again whenever its kill meets a close.

## Other surprises

- Two direct cases were wrong at first. One expected a copied manager to refuse a new name, but only old names wait for `confirm`.
- The other expected a snapshot to stay pending with three of six servers down. An idle volume's was taken at once, and a restored manager found it, also after one of the other three had lost its disk.
- One `import-diff` failed while the manager was down, and said so.
- The rolled-back run also flagged hangs, bad health and space that was not freed. Its manager was rolled back too, and waited for a `resume` that the run never gives.

## The verdicts

"Held" means only that the faults which were tried broke nothing. P21 has lapsed.

### Broken: 39

Each is broken by an [open bug](../README.md#known-issues), and P43 also by the run above. The bugs' own tests were not played here.

| promises | how | entries |
|---|---|---|
| P1, P78 | A sharer's or a proxied client's acknowledged write is undone. | [2844](2844-a-powered-off-sharers-write-landed-after-a-short-wait.md), [2851](2851-a-suspended-entry-in-a-cut-link-undid-a-survivors-write.md), [2874](2874-an-entry-that-is-sent-on-undoes-a-survivors-write.md), [2640](2640-a-copy-that-qemu-cuts-anew-undid-a-sharers-write.md), [1902](1902-the-late-copies-that-remain.md) |
| P2 | Reads of a shared volume have no one order. | [2302](2302-a-dead-sharers-write-lands-on-a-later-acknowledged-one.md), [2840](2840-a-write-of-a-block-lands-beneath-one-of-its-sectors.md) |
| P45, P79, P134, P135 | A late or repeated write takes effect, or a reconnection gives EIO. | [1902](1902-the-late-copies-that-remain.md), [2640](2640-a-copy-that-qemu-cuts-anew-undid-a-sharers-write.md), [2043](2043-errors-after-a-clean-restart.md) |
| P55 | After a restore a volume is unreadable for good. After two rollbacks a name means an older volume. | [2665](2665-blank-leavers-fork-a-group-that-was-empty-in-the-back-up.md), [2304](2304-a-name-means-an-older-volume-after-two-rollbacks.md) |
| P107 | A killed import leaves half an image. | [2821](2821-a-killed-import-leaves-half-an-image-in-an-existing-volume.md) |
| P7, P42 | A distant host starves beside a near one. | [2891](2891-a-near-sharer-starves-a-distant-one.md) |
| P9, P67 | A volume does not open beside blank disks that gave way, or after a restore. | [2624](2624-new-logs-were-made-on-blank-disks.md), [2405](2405-one-server-refuses-a-restored-manager.md) |
| P10 | A lying holder keeps a volume closed, or holds up a rebuild. | [1700](1700-freeing-litter-and-whole-large-blocks.md), [2214](2214-litter-holds-up-a-rebuild.md) |
| P19, P28 | Reads hang beside 2f dead servers. | [2308](2308-a-reader-stops-a-guests-reads-beside-2f-dead-servers.md), [2628](2628-a-new-epoch-of-grants-stops-a-guests-reads.md), [2629](2629-a-reader-stops-a-guests-reads-beside-two-hung-disks.md), [2802](2802-a-reader-stops-a-guest-that-is-cut-off-from-two-servers.md), [2803](2803-a-pack-beside-dead-servers-leaves-an-old-write-thin.md), [2804](2804-reads-hang-if-2f-servers-die-as-a-close-ends.md), [2807](2807-a-guests-reads-stop-while-the-manager-misses-two-servers.md), [2882](2882-a-rollback-just-after-2f-servers-hang-leaves-its-volume-unreadable.md) |
| P22, P30, P51 | A sharer gets EIO from a stall, a clean restart or a rate limit. | [2647](2647-a-stall-of-20-s-gives-a-tcp-sharer-eio.md), [2643](2643-a-clean-restart-gives-eio-to-a-write-that-waits-for-the-manager.md), [2852](2852-a-rate-limit-gives-a-tcp-sharer-eio.md) |
| P26, P27 | A guest never writes, though its two dead servers are replaced. | [2806](2806-a-guest-that-started-beside-2f-dead-never-writes.md) |
| P43, P130 | Reads or writes wait for a manager. | [2215](2215-a-change-of-logs-waits-for-a-manager.md), [2216](2216-a-standbys-read-waits-for-a-manager.md), [2313](2313-a-snapshots-reader-hangs-without-the-manager.md), [2314](2314-reads-hang-after-servers-restart-without-a-manager.md), [2682](2682-no-member-of-a-hosts-old-record-is-left.md) |
| P35, P36 | Full disks refuse a trim or a mount. | [2333](2333-a-trim-gets-enospc-after-snapshots-on-full-disks.md), [2324](2324-an-xfs-claim-cannot-be-read-or-emptied-on-full-disks.md) |
| P71, P76 | ENOSPC comes early. | [1990](1990-the-open-bugs-at-the-swap.md), [2210](2210-one-small-server-limits-its-groups.md), [2883](2883-a-grown-volume-gets-enospc-beside-empty-servers-after-a-restart.md) |
| P58, P59, P104 | A rolled-back manager honours a revoked admin or a used token. | [2422](2422-a-snapshot-obeys-a-revoked-admin.md), [2532](2532-an-ended-join-token-admits-an-admin.md) |
| P85, P132 | A restore takes a gateway's volumes, or leaves a grown volume unspread. | [2824](2824-a-restore-just-after-a-change-of-key-takes-the-guests-disks.md), [2668](2668-a-restore-drops-the-groups-that-a-growth-had-yet-to-add.md) |
| P61, P90 | Memory is not charged, and a flood keeps others out. | [2230](2230-memory-that-nobody-is-charged-for.md), [1990](1990-the-open-bugs-at-the-swap.md), [2322](2322-a-read-hangs-behind-one-stalled-write-on-a-busy-host.md) |
| P29, P69, P112 | The health, a scrub or the audit log omits something. | [2680](2680-ok-while-a-programs-calls-hang.md), [2879](2879-a-scrub-forgets-damage-after-a-servers-restart.md), [2820](2820-back-ups-restores-and-migrations-left-no-audit-line.md) |
| P95 | One stalled volume holds up `upgrade`. | [2823](2823-an-old-volume-that-stalls-holds-up-the-upgrade.md) |
| P163 | A repeated CSI clone is refused. | [2530](2530-a-repeated-csi-clone-gets-already-exists.md) |

### Held: 74

| promises | by |
|---|---|
| P3, P4, P33, P34, P60, P77 | The records and logs of `strict.py`, and the second recorder |
| P5, P6, P8, P11, P12, P20, P32, P52 | `strict.py`: `sharers`, `two-f`, `logs`, `blackout`, `stays`, `no-manager`, `snapshots` |
| P13 to P15 | `strict.py`: `guests`, `rounds` |
| P23, P24, P37, P38 | `strict.py`: `power`, `behind`, `full`, `placement` |
| P25 | `strict.py`: `stays`, `full`, and the steps of `disks` with rot |
| P39 to P41, P44, P46 to P49, P53, P80 | `strict.py`: `guests`, `standbys`, `fences`, `reconnects`, `qemu` |
| P54, P56, P63, P87 | `strict.py`: `messages`, `restore`, `deletions`, `seeing` |
| P115 to P129 | `strict.py`: `snapshots`, `clones`, `differences`, `tenants` |
| P50, P57, P62 | `lab/audit`: `abuse`, `chores` |
| P65 | The second recorder: its liar was accused with `certain` evidence, and stayed a member |
| P74, P81 to P84, P86, P88, P89, P94, P106, P108, P109, P111, P137, P140, P143, P172, P174 | One direct case each |
| P97 | `a_guest_moves_as_the_page_says.py` |

### Held as far as checked: 31

| promises | what was checked |
|---|---|
| P31, P64 | `abuse`: a foreign disk and an unknown format; wrong fingerprints do no harm. Not an unreadable disk, nor each server's own refusal |
| P73, P75 | The data through cleanings, and hoarders. Not pauses, nor other programs |
| P92, P93, P96, P136 | The disks and database of 0.1, and the old volumes and their copies amid five kills. Not back-ups, nor thinness |
| P98 | Every command and flag in the help of 0.1, and the top keys of four JSON outputs |
| P105, P192, P193 | 42 calls with `--json`, and each exit status |
| P113, P114, P195 | The four fields that every line has; the demo, as root; `config check` on an unknown setting |
| P145, P146, P149, P153 to P155, P157 to P159, P173, P176 | One direct case each, which covers only some of the promise's clauses |
| P164 to P168 | The same, through the API |

### Not checked: 53

P16 to P18, P66, P68, P70, P72, P91, P99 to P103, P110, P131, P133, P138, P139, P141, P142, P144, P147, P148, P150 to P152, P156, P160 to P162, P169 to P171, P175, P177 to P191, P194, P196 to P198.

P16 got no verdict, since the p99.9 was 12 to 40 times the median even with no fault. P18 has an open bug at full scale ([1911](1911-the-full-counts-and-the-full-rate.md)).
