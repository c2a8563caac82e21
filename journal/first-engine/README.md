# The journal of the first engine

These entries are about the engine of release 0.1, which overwrote blocks in place. Commit e404dd1c, tagged `first-engine`, has its last code and documents, to which their links
refer. [AUDIT](AUDIT.md) has every recorded check of its promises.

Most entries were written before the project adopted the field's usual terms, so they use older names, and may cite files and types that have since been renamed. This table translates the commonest.

| in older entries | later |
|---|---|
| the number | our main benchmark figure: I/Os for each CPU-second, within a bound on latency |
| seat; place | shard; a server's replica of a group |
| newcomer, heir; donor | joining member, or the target of a move; its source. A holder's *heir* is the next holder |
| whole; standing | in sync; sync state |
| greeting; survey (before 1110), comparison; mend; pull | rejoin; anti-entropy; resync; reconstruct |
| start number; Void, notice | incarnation; the notice of a new incarnation |
| stamp; lock; open | timestamp; secret hash; revealed |
| pursuit; finish | slow read; read repair or commit repair |
| deposed; pass | fenced; credentials |
| offence; culprit | misbehaviour; suspect |
| junk hash; trespass; hoarding | invalid hash; unauthorized; over quota |
| easing; pacing; loud | flow control; rate limit; noisy |
| patch | partial write (read, modify, write) |
| porter; vigil; stranger; visitor | receive worker; busy-poll; unknown peer; ephemeral client |
| slack; rot | redundancy; corruption on disk |
| ambush; teeth | scripted attack; mutation testing |

## Entries

| entry | what it is about |
|---|---|
| [0001](0001-the-job-and-the-target.md) | The job, the one number that measures it, and the target |
| [0002](0002-the-protocol.md) | The protocol: two rounds to write and one to read, among lying servers and clients |
| [0003](0003-the-code-and-the-fingerprint.md) | One field for the erasure code and the fingerprint |
| [0004](0004-hashing-in-lanes.md) | Hashing in vector lanes, and the shape of a fragment's hash |
| [0005](0005-the-liars.md) | Lying servers and clients, with no code in the product that lies |
| [0006](0006-the-store.md) | The store: an existing engine, or our own |
| [0007](0007-collection-and-space.md) | Collection, and counting every byte on disk |
| [0008](0008-links-and-the-servers-loop.md) | Links, and the server's loop |
| [0009](0009-placement.md) | Placing groups on servers |
| [0010](0010-the-baseline.md) | The first version that worked, against which the later ones are measured |
| [0011](0011-the-manager.md) | The manager: what it signs, and how it tells a fleet |
| [0012](0012-the-disk-layer-and-the-gateway.md) | From whole blocks to a guest's sectors: the disk layer and the gateway |
| [0013](0013-the-dev-cluster.md) | The dev cluster's addresses and pids |
| [0014](0014-the-simulator.md) | The simulator of the code that ships |
| [0015](0015-teeth.md) | Mutants: would the simulator notice a broken protocol? |
| [0016](0016-checking-histories.md) | Checking what clients saw, by times and bytes alone |
| [0017](0017-torture.md) | Torture: mixing faults so that a failure means something |
| [0018](0018-runs-of-blocks.md) | One secret and one tag for a run of blocks |
| [0019](0019-catching-up.md) | How a server finds what it missed |
| [0020](0020-bugs-found.md) | Every bug that a fault test found, with its fix and its test |
| [0021](0021-slices-of-the-seal.md) | Whole seals on disk, or coded slices of them |
| [0022](0022-the-price-of-distrust.md) | The price of distrust, against a crash-only build |
| [0023](0023-on-separate-machines.md) | Power cuts and partitions on separate machines, and what faults cost |
| [0024](0024-large-requests.md) | Large requests, and what one server can take in |
| [0025](0025-whom-a-read-asks.md) | Whom a read asks: m+f members, or m |
| [0026](0026-the-write-back.md) | The write-back after a takeover |
| [0027](0027-the-last-check.md) | The last check of the promises |
| [0028](0028-small-requests.md) | Small requests, and why the number is still missed |
| [0029](0029-reads-at-the-gateway.md) | Small reads at the gateway: fewer wake-ups, and a lump of reads in two halves |
| [0030](0030-the-tail-of-the-main-load.md) | The tail of the main load: what the traces showed, and superseding patches |
| [0031](0031-where-the-targets-stand.md) | Where the targets stand, and what lies between us and the number |
| [0032](0032-a-servers-cost-for-each-block.md) | What a block costs a server, and the many things that did not help |
| [0033](0033-pauses-of-the-loop.md) | Pauses of a server's loop: huge pages, surges, and the idle sample |
| [0034](0034-a-lone-write.md) | Where a lone write's time goes |
| [0035](0035-an-index-that-need-not-fit.md) | An index that need not fit in memory: packed pages, and chapters |
| [0036](0036-collecting-by-manifests.md) | Collecting by manifests, and keeping out of the tail |
| [0037](0037-limits-and-neighbours.md) | Limits on volumes, loud neighbours, and overload |
| [0038](0038-links-in-a-fleet.md) | Links in a fleet, and how many groups a volume has |
| [0039](0039-storms.md) | Storms: four ways in which a crowd did not get in |
| [0040](0040-a-fleet-on-separate-machines.md) | A fleet on separate machines, and the two bounds that it missed |
| [0041](0041-several-managers.md) | Several managers on etcd, behind one fence |
| [0042](0042-restoring-the-manager.md) | Restoring the manager, and noticing an old copy of it |
| [0043](0043-joining-and-keys.md) | Joining by tokens, revoking, and changing a key without moving data |
| [0044](0044-packaging-and-upgrades.md) | The package, the units, rolling restarts, and dependencies |
| [0045](0045-seeing.md) | Metrics, the web page, and accusations that do not cry wolf |
| [0046](0046-real-guests.md) | Real guests: the standby, live migration, import and export |
| [0047](0047-the-audit.md) | An audit from outside, without the code |
| [0048](0048-a-servers-turns.md) | Gathering requests behind a sync; a beat, and two loops for each disk, which lost |
| [0049](0049-where-the-targets-stand-again.md) | Where the targets stand, again: seven searches for the number |
| [0050](0050-fewer-frames-and-shorter-waits.md) | Fetching memory in stages, a guided build, and connections that moved between workers |
| [0051](0051-small-caches.md) | Small caches: the index wins, background reads give way, and why the number stays low |
| [0052](0052-comparing-a-full-server.md) | Comparing a full server: resting between rounds, and going in step |
| [0053](0053-volumes-near-their-host.md) | Volumes near their host, so that a large fleet forms batches too |
| [0054](0054-a-rebuild-in-an-hour.md) | A full server's rebuild in an hour: more seats, and smaller pulls |
| [0055](0055-known-defects.md) | Six known defects: failovers, revocations, a long call, a gateway's memory, deleted volumes, growth |
| [0056](0056-closing-a-generation.md) | Closing a generation, in place of sweeps, flags and write-backs; ten defects, and a sharer's lost write |
| [0058](0058-who-closes-a-generation.md) | Who closes a generation: rewriting on demand, the steward, and when garbage is collected |
| [0059](0059-a-simulator-that-finds-lost-blocks.md) | A simulator with the real manager, faults in turn, and no excuse for a lost block |
| [0060](0060-an-address-for-each-attachment.md) | A secret address and a socket for each attachment |
| [0061](0061-strangers-foreign-disks-and-dead-links.md) | Strangers' floods, foreign and unmounted disks, unread journals, and a link that went dead |
| [0062](0062-a-journal-and-fixed-slots.md) | A store with a journal and fixed slots, and no garbage collection |
| [0063](0063-the-log-against-the-slots.md) | The log against the slots, on full and aged disks; the log is removed |
| [0064](0064-back-pressure-and-a-lived-in-benchmark.md) | Writers wait for a congested store, and a benchmark on full, aged disks |
| [0065](0065-moves-that-end-and-managed-space.md) | Moves that end beside a liar, and space that is managed |
| [0066](0066-what-an-nbd-client-can-do-to-a-gateway.md) | Departed clients, pinned buffers, idle connections and trims that dodged a limit |
| [0067](0067-a-review-of-closing.md) | A hostile review of closing: four holes fixed, and two limits |
| [0068](0068-a-hostile-review-of-the-store.md) | A hostile review of the store: three ways to overfill a disk, old checkpoints, and short reads |
| [0069](0069-quick-writes.md) | A write is acknowledged after one round when all members have stored it |
| [0070](0070-power-cuts-and-a-disk-for-each-server.md) | Power cuts of the slots, a restart that drowned in listings, and a disk for each server |
| [0071](0071-the-second-audit.md) | A second audit: holders that die mid-write, links that can be cut, and a hole in the checker |
| [0072](0072-bursts.md) | Bursts are left alone, and busy volumes share one window when there is no room |
| [0073](0073-a-databases-log.md) | Appends that need no read, and neighbouring writes that are merged |
| [0074](0074-when-a-read-asks-the-rest.md) | A read asks the rest after as long again as its first answers took |
| [0075](0075-a-review-of-quick-writes.md) | A hostile review of quick writes: full disks, budgets, a slow catch-up, and excuses that were too wide |
| [0076](0076-refused-writes-that-cost-a-volume-its-overwrites.md) | Refused writes that cost a volume its overwrites, and writes that read nothing |
| [0077](0077-the-last-five-seeds-in-a-million.md) | The last failing seeds: a missed notice, a forgotten rot, two ways to stall on a quota, and two wrong checks |
| [0078](0078-the-protocol-did-not-get-shorter.md) | Closing did not make the protocol's crate shorter, and why nothing more was deleted |
| [0079](0079-takeovers-and-records-on-full-disks.md) | Full disks: an heir is not charged for its predecessor, and a member without room stays behind |
| [0080](0080-a-roll-call-and-stronger-liars.md) | A roll call before a collection, stronger lying clients, and a step of 160 MiB |
| [0081](0081-a-digest-that-follows-each-commit.md) | A digest that follows each Commit, so that a comparison reads nothing |
| [0082](0082-small-reads-memory-and-a-large-server.md) | Reads that queue ask m members; what an extent takes in memory; why a large server writes more slowly |
| [0083](0083-a-paced-write-back.md) | A paced write-back that reads less, and a tail that waits for a saturated disk |
| [0084](0084-large-writes.md) | Large writes: threads for long cells, why cells are still written twice, and the space that 8+4 takes |
| [0085](0085-habits.md) | Mutants as hooks, pinned formats, a digest of traces, two tiers of tests, and overflow checks |
| [0086](0086-one-harness-for-the-lab.md) | One read checker, workload and cluster fixture for the lab and the tests; the audit's smoke test, and the model |
| [0087](0087-the-manager-in-parts.md) | The manager in parts that own their state, with the same outputs; a log target for the audit trail |
| [0088](0088-sharers-without-the-manager.md) | When sharers wait for the manager, and what torture may demand of them |
| [0089](0089-heuristics-measured-again.md) | The older heuristics measured again, the wait of a quick write, and a quiet neighbour |
| [0090](0090-a-review-of-digests-and-full-members.md) | A hostile review: one tenant could block every move in a full group, and a reader could fill a stale disk with notes |
| [0091](0091-the-targets-measured.md) | The targets for the store and for writes, measured on a quiet machine, with every run |
| [0092](0092-a-replica-in-parts.md) | A member's replica in parts that own their state, with the same traces |
| [0093](0093-the-disks-in-parts.md) | The client's disks in parts: requests, subrequests and calls |
| [0094](0094-catching-up-on-cold-disks.md) | Catching up on cold disks; a sync check that stops no writes; a check of the simulator that was wrong |
| [0095](0095-power-cuts-and-the-last-audit.md) | Power cuts of the present store, and the last repeat of the audit |
| [0096](0096-the-renaming-and-the-readers.md) | Renaming the tree in one step, and what two new readers then misunderstood |
| [0100](0100-the-bugs-at-70b0f0b.md) | The bugs at 70b0f0b |
| [0101](0101-a-quick-write-was-destroyed.md) | L1: an acknowledged quick write was destroyed, so quick writes are gone |
| [0102](0102-a-refused-write-replaced-a-zeroing.md) | L2: a write that got ENOSPC replaced a later, acknowledged zeroing |
| [0103](0103-two-disk-faults-in-turn.md) | L3: two disk faults in turn destroyed an acknowledged write |
| [0104](0104-tags-that-rest-on-a-source.md) | L4: giving a source another shard destroyed an acknowledged write |
| [0105](0105-the-thirteenth-source.md) | L5: a group's thirteenth source pushed out the one that had the data |
| [0106](0106-a-departed-clients-write-lands-last.md) | L6: a departed client's write replaced its successor's |
| [0107](0107-a-late-packet-of-a-departed-client.md) | L7: over TCP, a departed client's late packet replaced its successor's write |
| [0108](0108-a-dead-sharers-write.md) | L8: a dead sharer's write replaced a later, acknowledged one |
| [0109](0109-a-late-delete.md) | L9: a late `volume delete` deleted the next volume of that name |
| [0110](0110-a-killed-servers-late-write.md) | L10: a killed server's write lands after its successor's |
| [0111](0111-a-stopped-recovery.md) | L11: a manager that was stopped while it recovered resumed on stale state |
| [0112](0112-a-lost-record-handed-round.md) | L12: after a restore, one server's late record made a group lose a write |
| [0113](0113-every-start-is-a-term.md) | L13: an old copy of the manager passed, so every start now begins a term |
| [0114](0114-a-forced-revocation-shrank-a-volume.md) | L14: `revoke --force` after a restore shrank a volume |
| [0115](0115-a-host-outran-the-leap.md) | L15: a host outran a recovery's leap |
| [0116](0116-a-late-adoption-escapes-a-close.md) | L16: at 8+4, a dead write escaped a close beside two liars |
| [0117](0117-a-dead-write-escaped-after-lost-disks.md) | L17: a dead write escaped a close after lost disks |
| [0118](0118-stale-disks-that-went-unnoticed.md) | L18: a stale disk went unnoticed, in three ways |
| [0119](0119-a-record-that-is-lost-twice.md) | L19: a record that was lost twice gave a stale read |
| [0120](0120-a-joiner-and-an-old-disk.md) | L20: a joining member and an old disk caught up from each other |
| [0121](0121-a-damaged-database-is-refused.md) | L21: a flipped bit in the manager's database was signed |
| [0122](0122-import-and-export.md) | L22: a truncated image, half an image, and text at the end of an image |
| [0123](0123-a-write-after-detach.md) | L23: a write was acknowledged after `volume detach` had returned |
| [0124](0124-no-data-in-temporary-directories.md) | L24: a `data_dir` under /tmp was erased at every stop |
| [0125](0125-past-members.md) | L25: past members answer a client that has an old record |
| [0126](0126-a-standby-and-a-dead-holder.md) | L26: a standby reads A, and later a dead holder's B |
| [0127](0127-a-garbled-sector.md) | L27: a sector that a power cut garbles took a neighbour's block |
| [0131](0131-a-revoked-host-went-on-writing.md) | S1: a revoked host went on reading and writing after a restore |
| [0132](0132-a-manager-without-its-database.md) | S2: a manager without its database trusted itself |
| [0133](0133-proofs-of-attachments.md) | S3: proofs of attachments were believed |
| [0134](0134-two-volumes-with-one-name.md) | S4: one host made the manager abort at every request for its metrics |
| [0135](0135-a-gateways-memory.md) | S5: one NBD client took the gateway past its memory |
| [0136](0136-bytes-that-bring-no-frame.md) | S6: a stranger stopped a server with TLS records that end no frame |
| [0137](0137-hoarders-and-the-servers-budget.md) | S7: hoarding hosts used up a server's budget, and their victim was fenced |
| [0138](0138-half-made-handshakes.md) | S8: half-made handshakes let no new link into a busy server |
| [0139](0139-a-new-database-is-named-last.md) | S9: a power cut left a new database that never opened |
| [0140](0140-unfinished-requests-and-the-wrong-machines-key.md) | S10: a key could pin 256 MiB of the manager, and `join` could overwrite a key |
| [0141](0141-blocks-that-waited-after-a-crash.md) | H1: after a crash beside f dead or lying servers, blocks could not be read |
| [0142](0142-a-store-that-has-run-out-of-space.md) | H2: a store that has run out of space cannot delete, and after a restart cannot read |
| [0143](0143-trims-that-are-never-committed.md) | H3: one client stops a full cluster with trims that it never commits |
| [0144](0144-trims-that-make-cells-grow.md) | H4: trims make cells grow on a full disk |
| [0145](0145-one-bound-for-all-volumes.md) | H5: an outage of two servers stops a full cluster |
| [0146](0146-servers-that-share-a-file-system.md) | H6: servers that share a file system fill it |
| [0147](0147-the-steward-on-full-disks.md) | H7: on full disks the steward fenced a healthy shared volume, and never finished |
| [0148](0148-a-full-server-and-a-dead-one.md) | H8: one full server and one dead one |
| [0149](0149-overwrites-on-full-disks.md) | H9: on full disks, an overwrite failed with the write beside it |
| [0150](0150-a-false-list-on-full-disks.md) | H10: a liar's false list made reads hang on full disks |
| [0151](0151-a-late-or-unanswered-open.md) | H11: one late or unanswered Open closed a volume for good |
| [0152](0152-dead-sources-block-a-close.md) | H12: dead sources blocked every close |
| [0153](0153-a-move-that-stopped-a-group.md) | H13: a move that only evened out the load stopped a group that had m good servers |
| [0154](0154-a-piece-that-pins-the-ring.md) | H14: one uncommitted piece stops a store's writers |
| [0155](0155-a-tenant-kept-a-member-out-of-sync.md) | H15: a tenant kept any member out of sync |
| [0156](0156-a-piece-stayed-in-quarantine.md) | H16: a crash left a committed piece in quarantine |
| [0157](0157-a-collection-stops-reads.md) | H17: a collection stops all reads of a shared volume |
| [0158](0158-used-up-timestamps.md) | H18: a lying sharer used up a block's timestamps |
| [0159](0159-writes-stalled-after-a-sync-check.md) | H19: writes stalled after a sync check |
| [0160](0160-a-cancelled-vote.md) | H20: one false incarnation stalled a read |
| [0161](0161-a-stalled-group.md) | H21: a stalled group stopped the volume's other groups, and stalled writes stopped reads |
| [0162](0162-reads-with-2f-servers-down.md) | H22: reads hung with 2f servers down |
| [0163](0163-eio-in-a-takeover.md) | H23: reads failed with EIO during a live migration |
| [0164](0164-a-fence-gave-io-errors.md) | H24: a fence by the steward gave the guest I/O errors |
| [0165](0165-sharers-without-a-manager.md) | H25: sharers hang if the manager dies just after a fence has moved |
| [0166](0166-callbacks-across-runtimes.md) | H26: the library's callbacks deadlocked across runtimes |
| [0167](0167-feigned-progress.md) | H27: a liar that feigned progress held up a drain for 40 hours |
| [0171](0171-yes-too-early.md) | T1: `can-stop` and `status --wait-ok` said yes too early |
| [0172](0172-ok-while-guests-hang.md) | T2: the health was `ok` or `degraded` while guests hung |
| [0173](0173-delay-is-no-evidence.md) | T3: correct servers were accused of lies, for being late or cut off |
| [0174](0174-no-leader-in-one-of-several-clusters.md) | T4: `StoneworkNoLeader` did not fire for one of several clusters |
| [0175](0175-recoveries-that-work-as-written.md) | T5: documented recoveries failed when they were followed |
| [0176](0176-an-empty-ballast.md) | T6: a power cut leaves the ballast empty for good |
| [0177](0177-import-beside-a-liar.md) | T6: beside a liar, import refused an empty volume |
| [0200](0200-unconfirmed-beside-a-dead-peer.md) | A server is not in sync beside a peer that cannot confirm its start |
| [0201](0201-a-trim-larger-than-a-quota.md) | N333: a trim that was larger than a small quota was refused for ever |
| [0210](0210-a-loss-beyond-the-bound-judged-as-within.md) | The simulator judged two faults at once as one |
| [0250](0250-refused-writes-use-up-a-full-store.md) | H9: refused writes use up a full store, and their blocks cannot be read |
| [0260](0260-libvirt-waits-for-the-sockets.md) | T6: libvirt started before the gateway's sockets existed |
| [0270](0270-a-check-that-excuses-nothing.md) | A check of the promises that excuses nothing |
| [0280](0280-a-server-that-did-forget.md) | The simulator took a true accusation of a server that had lost its disk for a false one |
| [0300](0300-a-recovery-retired-the-keys-of-members.md) | N300: a recovery retired the keys of correct members |
| [0301](0301-a-directory-that-vanishes.md) | N301: a server whose directory vanished kept its promise, and lost its revocations |
| [0302](0302-a-later-record-hid-a-lost-one.md) | N302: a later record hid a lost one from the manager |
| [0303](0303-a-revived-volume-took-a-name.md) | N303: a revived volume took the name of its successor |
| [0304](0304-a-recovering-manager-that-dies.md) | N304: servers wait for a recovering manager that has died |
| [0310](0310-trickled-handshakes.md) | N310: a trickle of handshakes from many addresses kept new links out |
| [0311](0311-an-outage-is-no-hoarding.md) | N311: an outage had correct hosts accused, and fenced at its end |
| [0320](0320-a-stand-in-hid-a-dead-write.md) | N320: a dead write escaped a close beside a source that stood in |
| [0321](0321-dormant-sources-before-the-fence.md) | N321: joining members brought a dead write back from dormant sources |
| [0322](0322-an-old-disk-forgot-dormant-sources.md) | N322: an old disk forgot that sources were dormant, and brought a dead write back |
| [0330](0330-starts-that-were-cut-short.md) | N330: starts that were cut short still hid a stale disk |
| [0331](0331-a-destroyed-version-looks-invented.md) | The simulator took a true report of a destroyed version for a false accusation |
| [0332](0332-status-names-who-has-not-confirmed.md) | N332: `status` blamed a correct server for a liar's silence |
| [0334](0334-two-liars-in-turn-made-a-disk-stale.md) | N334: two liars in turn could have a good disk set aside |
| [0335](0335-a-stand-in-passed-on-no-starts.md) | N335: a source that stood in passed on no starts |
| [0340](0340-a-piece-outlived-its-disk.md) | N340: a block changed after an early read |
| [0341](0341-an-early-read-beside-a-rewrite.md) | N341: an early read could be answered after the close had begun to rewrite |
| [0350](0350-a-ballast-from-better-days.md) | N350: a store promised the space of a ballast that was made for a larger disk |
| [0351](0351-an-outage-counted-as-a-wait-for-room.md) | N351: a correct holder asked to be fenced as soon as an outage ended |
| [0352](0352-sharers-behind-their-own-garbage.md) | N352: on full disks, nobody collected the garbage that kept a volume's sharers out |
| [0353](0353-trims-beyond-the-capacity.md) | N353: unfinished trims take a store past its configured capacity |
| [0360](0360-commands-that-did-not-wait-for-the-fence.md) | N360: three more commands returned before their fence held |
| [0361](0361-a-half-closed-client.md) | N361: the write of a half-closed TCP client was dropped |
| [0362](0362-a-write-sent-again-on-another-connection.md) | N362: a write that was sent again on a connection already in use |
| [0363](0363-a-flow-window-full-of-stalled-writes.md) | N363: a read waited for good behind a flow window that had lapsed |
| [0364](0364-a-restore-set-the-count-back.md) | N364: a late command got past a restore |
| [0365](0365-a-fence-that-is-not-yet-durable.md) | N365: a server reported a fence that was not yet durable |
| [0400](0400-an-early-check-of-one-round.md) | N400: a block changed after an early read whose check had one round |
| [0401](0401-a-write-revealed-on-a-withdrawn-tag.md) | N401: a write is revealed on a tag that has been withdrawn |
| [0410](0410-a-record-that-is-left-to-the-manager.md) | N410: an old disk rejoined without the record that its peers had shown it |
| [0420](0420-a-detach-that-was-lost-while-it-waited.md) | N420: `volume detach` succeeded though its change had been lost |
| [0430](0430-no-room-to-collect-the-last-writes.md) | N430: no room to collect the last writes of a full file system |
| [0440](0440-proofs-came-five-seconds-apart.md) | N440: a gateway's proofs to a restored manager came 5 s apart |
| [0500](0500-a-dispute-with-an-unheard-peer.md) | N500: a restarted member disputed the tags of a peer that it could not reach |
| [0510](0510-a-late-report-ended-a-move.md) | N510: a report that arrived late ended a move |
| [0511](0511-a-trim-with-the-rank-of-a-dead-write.md) | N511: a trim with the rank of a dead write hid that write |
| [0512](0512-the-model-excuses-less.md) | The model has confirmations and placeholders, and no excuse for quick turns |
| [0520](0520-a-deletion-only-in-memory.md) | N520: stuck servers discarded a volume whose deletion they had only in memory |
| [0521](0521-a-short-double-write-file.md) | N521: the double-write file kept a busy server from catching up |
| [0522](0522-one-holders-writes-on-full-disks.md) | N522: one holder's overwrites of very small full disks waited for each other |
| [0540](0540-acknowledged-before-it-was-safe.md) | N540: a deletion, a revocation and a change of key were acknowledged before they were safe |
| [0541](0541-a-forced-removal-and-a-deletion.md) | N541: servers that were removed by force counted towards a deletion |
| [0542](0542-a-replaced-manager-handed-out-lost-records.md) | N542: a replaced manager that still ran handed out lost records |
| [0543](0543-two-lost-managers.md) | N543: the record of a second lost manager undid a move |
| [0550](0550-an-early-read-and-a-withheld-record.md) | N550: an early read counted members that had not taken its record |
| [0551](0551-a-write-that-only-sources-had-committed.md) | N551: a write that only sources had committed escaped a close |
| [0552](0552-a-source-on-a-stale-disk.md) | N552: a source on a stale disk brought a dead write back |
| [0553](0553-invented-beside-sources.md) | N553: correct servers were accused of inventing a version that only sources held |
| [0554](0554-a-refusal-from-before-an-outage.md) | N554: an outage still had a correct holder fenced, if a refusal came just before it |
| [0570](0570-a-failed-import-deleted-anothers-volume.md) | N570: a failed import deleted a volume that another command had filled |
| [0571](0571-an-unnoticed-old-copy-set-the-count-back.md) | N571: a late delete got past a start on an old copy |
| [0572](0572-a-rename-undid-a-revocation.md) | N572: `manager rename` let a revoked key in again |
| [0573](0573-a-fence-that-no-server-had.md) | N573: a fence was said to hold that no server had |
| [0574](0574-assurances-from-an-old-copy.md) | N574: four assurances of a manager on an old copy were false |
| [0575](0575-a-lost-detach-of-a-reader.md) | N575: the detach of a reader succeeded though its change had been lost |
| [0576](0576-a-sharer-that-an-old-copy-lacks.md) | N576: a sharer that an old copy lacked outlived its detach |
| [0577](0577-a-lost-growth-in-one-group.md) | N577: a volume could shrink over data in a group that the manager had not heard |
| [0578](0578-a-restore-just-after-a-takeover.md) | N578: a guest lost its disk in a restore just after its live migration |
| [0579](0579-a-link-in-a-servers-directory.md) | N579: `join` could be led to give any file to the servers' account |
| [0580](0580-placement-grew-with-each-start.md) | N580: each start of the manager made every placement take more memory |
| [0581](0581-a-restore-ended-spared-grants.md) | N581: a restore took their disks from the sharers that a fence had spared |
| [0590](0590-the-check-grows.md) | The check of the promises grows, and the state of W1 to W16 |
| [0595](0595-a-standby-that-took-over-at-once.md) | N595: `volume attach --standby` failed if its standby took over at once |
| [0600](0600-a-fence-that-fell.md) | N600: a fence could fall in a group that the manager had not heard |
| [0601](0601-a-lost-record-ended-a-new-attachment.md) | N601: a lost record ended an attachment that was made after the loss |
| [0602](0602-a-late-group-was-never-sent.md) | N602: a lost group that turned up after a recovery never reached its members |
| [0603](0603-a-relearned-revocation-counted-as-confirmed.md) | N603: `revoke` succeeded though no server refused the key |
| [0604](0604-revocations-without-volumes.md) | N604: a revoked admin could come back in a cluster without volumes |
| [0605](0605-a-found-server-waited.md) | N605: a server that a recovery had just found was not heard for 5 s |
| [0606](0606-a-removed-host-went-on-writing.md) | N606: a host went on writing after `node remove` |
| [0607](0607-a-group-shown-by-a-revoked-admin.md) | N607: a revoked admin got past a back-up from before the first volume |
| [0620](0620-a-spared-read-counted-unfenced-members.md) | N620: a spared read counted members that had not fenced a detached sharer |
| [0621](0621-a-liars-plea-of-quota.md) | N621: one liar made a spared sharer's write wait for the manager |
| [0622](0622-torture-took-a-spared-grant-for-a-new-one.md) | N622: torture took a spared grant for a new one |
| [0640](0640-a-record-that-went-with-the-disk.md) | N640: an early read counted a member that had lost its record with its disk |
| [0641](0641-retries-stopped-the-routine-cycles.md) | N641: one piece that could not be rebuilt stopped a member's routine cycles |
| [0642](0642-a-discarded-piece-must-stay-away.md) | A discarded piece must stay away |
| [0643](0643-a-former-liars-hidden-piece.md) | N643: a piece that a former liar has hidden brought a dead write back |
| [0660](0660-parts-that-outgrew-their-room.md) | N660: one NBD client stopped all of a gateway's volumes, with parts that outgrew their room |
| [0661](0661-replies-that-needed-no-room.md) | N661: replies that needed no room used up a gateway's reserve |
| [0662](0662-sixteen-volumes-took-every-connection.md) | N662: sixteen volumes took every connection of a small gateway |
| [0663](0663-hundreds-of-stalled-volumes.md) | N663: hundreds of stalled volumes stopped a gateway's others |
| [0680](0680-a-write-held-the-room-and-yielded.md) | N680: a write held the room, and yielded to one that needed it |
| [0681](0681-a-garbled-header-of-the-database.md) | N681: a sector that a power cut garbles destroyed the manager's database |
| [0682](0682-a-trim-did-not-wait-for-room.md) | N682: a trim got ENOSPC at once, where a write would have waited |
| [0683](0683-long-writes-split-the-room.md) | N683: two long writes split the room before any refusal was heard |
| [0684](0684-spare-room-and-many-closes.md) | N684: with the spare room, many new holders wait for each other, and are fenced |
| [0700](0700-a-lost-deletion-destroyed-later-writes.md) | N700: a lost deletion destroyed what a holder had written since |
| [0701](0701-a-change-ended-the-sparing.md) | N701: after a restore, any change of a volume took its disk from a spared sharer |
| [0702](0702-relearned-and-confirmed-at-once.md) | N702: a relearned record was confirmed before any server had it |
| [0720](0720-a-holder-that-made-room-for-a-thirteenth-source.md) | N720: a dead write escaped a close after its holder had made room for a thirteenth source |
| [0721](0721-a-standbys-scan-beside-inherited-ranks.md) | N721: a standby's block status called the block of an unfinished write a hole |
| [0730](0730-connections-of-detached-volumes.md) | N730: the connections of detached volumes shut every guest out |
| [0731](0731-memory-of-detached-volumes.md) | N731: a detached volume's connection kept its memory |
| [0732](0732-a-dead-host-kept-its-volumes-room.md) | N732: a dead host's half-sent write kept its successor out |
| [0740](0740-a-restart-forgot-a-refuted-deletion.md) | N740: a restart forgot who held a refuted deletion, and a discarded volume came back |
| [0741](0741-a-joiner-undid-a-confirmed-deletion.md) | N741: a joiner helped to undo a confirmed deletion |
| [0742](0742-an-unrefuted-deletion.md) | N742: a lost deletion took a volume from its holder |
| [0743](0743-confirmed-before-its-page.md) | N743: a relearned revocation was confirmed before its page was sent |
| [0750](0750-a-removal-in-two-requests.md) | N750: `node remove` could leave the key good |
| [0760](0760-a-sources-old-lie-made-good-disks-stale.md) | N760: a source's old lie helped the next liar to have good disks set aside |
| [0761](0761-a-replaced-joiner-hid-its-source.md) | N761 and N762: a replaced joiner hid the source before it |
| [0763](0763-a-holder-cut-the-steward-short.md) | N763: each holder cut short the steward that was to make room for it |
| [0799](0799-what-the-fixes-cost.md) | What the fixes cost in speed |
| [0800](0800-two-members-with-a-write-that-nobody-can-finish.md) | N800: two members have committed a write that nobody can finish |
| [0801](0801-a-former-liar-that-does-not-restart.md) | N801: a former liar that does not restart helps a read to miss a half-committed write |
| [0810](0810-an-outranked-deletion-fenced-hosts.md) | N810: a deletion that was outranked fenced every later host |
| [0811](0811-a-recovering-manager-hid-a-term.md) | N811: a recovering manager hid another manager's term |
| [0812](0812-a-restore-passed-a-gateways-limit.md) | N812: a restore took a gateway past its limit of volumes |
| [0813](0813-a-proof-during-a-deletion.md) | N813: a host could bring back its attachment of a volume that was being deleted |
| [0814](0814-a-repeated-deletion-named-an-older-volume.md) | N814: a repeated deletion could be confirmed by that of an older volume |
| [0815](0815-what-the-hostile-schedules-see.md) | What the manager's hostile schedules see |
| [0830](0830-moves-beyond-the-bound.md) | W6: the simulator makes moves beyond the bound |
| [0831](0831-dead-writes-in-random-runs.md) | Random runs check when a dead write may take effect |
| [0832](0832-a-quarantined-piece-that-came-back.md) | The check of a closed block counted quarantined pieces |
| [0833](0833-a-sources-garbage-used-up-a-budget.md) | N833: a source's garbage used up its volume's budget in another group |
| [0834](0834-six-stalls-that-were-never-explained.md) | Six stalls that were never explained |
| [0835](0835-invented-versions-at-the-widest-code.md) | N835: at 16+4, an invented version costs a storm of Fetches |
| [0850](0850-a-saved-page-outlived-its-frames.md) | N850: a saved page outlived its frames, and an old version came back |
| [0851](0851-no-room-to-put-a-page-back.md) | N851: a start without room gave up the only good copy of a page |
| [0870](0870-a-takeover-by-a-full-gateway.md) | N870: a takeover by a gateway at its limit left the volume with nobody |
| [0871](0871-a-dead-host-still-kept-its-successor-out.md) | N871: a dead host could still keep its successor out |
| [0872](0872-a-flood-from-32-addresses.md) | N872: under a flood of handshakes from 32 addresses, new links got in only by chance |
| [0873](0873-a-flood-of-nbd-connections.md) | N873: a flood of connections pushed out every guest that was negotiating |
| [0890](0890-a-tag-that-was-dated-ahead.md) | N890: a liar's tag outlived its restart, and an acknowledged write was lost |
| [0891](0891-an-acknowledgement-that-was-dated-ahead.md) | N891: a liar's acknowledgement outlives its restart |
| [0892](0892-liars-in-turn-during-one-call.md) | N892: servers that lie in turn during one call |
| [0893](0893-a-notice-that-comes-late.md) | N893: a liar's notice comes after its restart, and its false tag counts again |
| [0910](0910-a-withheld-deletion-counted-as-held.md) | N910: a deletion that servers had only withheld counted as held |
| [0911](0911-a-server-that-is-slower-than-the-load.md) | N911: a server that is slower than the load does not get in sync |
| [0919](0919-the-check-plays-newer-faults.md) | The check of the promises plays the faults behind N643, N684, N741 and N742 |
| [0920](0920-merged-writes-were-kept-twice.md) | N920: merged writes were kept twice, and took a gateway past `memory_bytes` |
| [0921](0921-a-reopening-that-got-another-attachment.md) | N921: behind a proxy, a late open wrote after a fence and a new attachment |
| [0930](0930-a-false-first-start.md) | N930: a former liar's false first start lost an acknowledged write |
| [0931](0931-old-answers-in-a-long-catch-up.md) | N931: a joining member added a former liar's answer to the next liar's |
| [0940](0940-a-frame-came-again.md) | N940: a lost frame came again, and a saved page brought an old version back |
| [0941](0941-loans-beyond-the-capacity.md) | N941: loans took a store past its configured capacity |
| [0950](0950-a-repeated-deletion-was-announced-without-end.md) | N950: a repeated deletion was announced without end |
| [0951](0951-a-stuck-server-forgot-an-announcement.md) | N951: a stuck server forgot an announcement that it had confirmed |
| [0952](0952-a-restore-took-a-volume-from-a-closing-holder.md) | N952: a restore took a volume from a holder whose close was unfinished |
| [0953](0953-confirmations-from-different-times.md) | N953: confirmations from different times were added up |
| [0954](0954-not-in-force-rested-on-promises.md) | N954: "not in force" rested on promises that a disk could lose |
| [0970](0970-two-sources-at-8-4.md) | N970: at 8+4, a dead write escaped a close beside two sources |
| [0971](0971-a-commit-that-a-former-liar-has-hidden.md) | N971: a commit that a former liar has hidden brings a dead write back |
| [0972](0972-a-dormant-source-that-is-up.md) | N972: a dormant source that is up withholds the piece that a block needs |
| [0980](0980-a-flood-of-small-writes.md) | N980: one guest's flood of small writes stopped the other volumes of its worker |
| [0981](0981-a-false-line-in-the-log.md) | N981: a gateway's log called a volume closed that it went on serving |
| [0982](0982-dead-writes-hold-a-guarantee.md) | N982: beside churning hoarders, a host's dead writes hold its guarantee (open) |
| [0983](0983-tiny-requests.md) | N983: tiny requests took a gateway past `memory_bytes` |
| [0984](0984-waiting-requests-kept-whole-blocks.md) | N984: waiting requests for a byte or two kept whole blocks, and took a gateway past `memory_bytes` |
| [0985](0985-waiting-reads-searched-every-write.md) | N985: a guest's waiting reads made each turn of its worker take seconds |
| [1010](1010-two-liars-that-confirm-in-turn.md) | N1010: at 8+4, two liars that confirm restarts in turn hide two commits |
| [1020](1020-a-liars-news-shut-a-source-out.md) | N1020: a liar's news kept a source from standing in |
| [1021](1021-bad-tags-kept-a-holder-from-the-steward.md) | N1021: a liar's bad tags kept a starved holder from asking for the steward |
| [1022](1022-a-loss-that-was-judged-within-the-bound.md) | N1022: the simulator judged two faults as one |
| [1040](1040-a-restore-gave-a-name-to-the-older-volume.md) | N1040: a restore left a name with the older of two volumes |
| [1041](1041-an-older-volume-took-a-guests-disk.md) | N1041: an older volume of the same name took a running guest's disk |
| [1042](1042-a-gateway-missed-a-new-name.md) | N1042: a gateway did not hear of `manager rename` |
| [1043](1043-promises-from-different-times.md) | N1043: promises from different times were added up |
| [1044](1044-a-revocation-was-confirmed-by-nobody.md) | N1044: a revocation was confirmed by no server |
| [1045](1045-openings-held-up-a-fence.md) | N1045: a host that kept opening a volume held up every command against its other hosts |
| [1046](1046-a-revocation-confirmed-in-a-recovery.md) | N1046: an old copy undid a revocation that was confirmed during a recovery |
| [1047](1047-a-test-counted-old-reports.md) | N1047: two tests took old reports for a new write |
| [1048](1048-a-recovery-knew-only-one-joiner.md) | N1048: a recovery took the first of two joiners for a member that had joined |
| [1049](1049-a-lost-change-was-called-void.md) | N1049: a command was called void, though it had taken effect or later did |
| [1050](1050-a-second-revoke-confirmed-nothing.md) | N1050: a second `revoke` of a server succeeded at once, and signed nothing |
| [1051](1051-a-name-stays-with-the-older-volume.md) | N1051: after a restore, a name stayed with a volume that the admin had deleted |
| [1052](1052-each-report-reviewed-every-group.md) | N1052: after a start, each server's report had every group reviewed |
| [1053](1053-a-holder-that-keeps-calling-the-steward.md) | N1053: beside slow disks, a lying holder can hold up a command against another host |
| [1054](1054-a-joiner-whose-source-was-dropped.md) | N1054: a recovery took a joiner whose source was dropped for a member that had joined |
| [1055](1055-a-revoked-key-that-was-never-known.md) | N1055: a second `revoke` succeeded at once if the manager had never known the key |
| [1060](1060-frames-of-another-history.md) | N1060: lost frames came back, and were replayed into another history |
| [1061](1061-an-old-file-of-cells.md) | N1061: an old copy of one file of cells gives old versions |
| [1070](1070-two-bugs-of-the-stamps.md) | N1070 and N1071: two bugs of the stamps |
| [1080](1080-an-attachment-that-cannot-be-judged.md) | N1080: one attachment that a restored manager could not judge stopped its gateway from following the others |
| [1100](1100-changed-tests-and-their-second-reader.md) | Changed tests, and their second reader |
| [1110](1110-a-half-committed-write-outlasts-two-moves.md) | N1110: a half-committed write outlasts two moves, and appears after a close |
| [1111](1111-an-unfinished-write-beside-successors.md) | N1111: beside successors, any unfinished write can stop the reads of an older block |
| [1112](1112-three-liars-that-confirm-in-turn.md) | N1112: at 8+4, three liars that confirm restarts in turn hide three commits |
| [1113](1113-two-sources-and-two-liars-stop-a-close.md) | N1113: at 8+4, two liars beside two sources keep a volume from being opened |
| [1120](1120-an-old-disk-from-before-a-move-stops-a-close.md) | N1120: an old disk from before a move keeps a lost block from being overwritten |
| [1130](1130-a-lost-block-keeps-members-doubtful.md) | N1130: at 8+4, a lost block keeps members doubtful, and so cannot be overwritten |
| [1140](1140-a-departed-write-that-waits-for-room.md) | N1140: a departed client's write that waits for room held up the next connection |
| [1141](1141-a-client-that-answers-again.md) | N1141: a client that answered again got ENOSPC before its wait was over |
| [1142](1142-a-merged-write-in-a-shared-block.md) | N1142: a departed client's merged write could still wait for room |
| [1143](1143-no-room-for-a-probe.md) | N1143: a host that died with a full socket was never taken for gone |
| [1144](1144-a-waiter-that-has-left.md) | N1144: a stalled client was hung up on for a connection that had left |
| [1145](1145-a-host-that-dies-with-no-probe-left.md) | N1145: a host that dies with no byte left for a probe is not taken for gone |
| [1150](1150-a-joiner-whose-source-is-a-member-again.md) | N1150: a recovery took a joiner whose source was a member again for one that had joined |
| [1152](1152-a-rename-just-after-resume.md) | N1152: a `rename` just after `resume` was refused |
| [1153](1153-a-name-turned-to-a-lost-volume.md) | N1153: a name that was in use again turned to a lost volume |
| [1154](1154-a-volume-lost-its-name-to-itself.md) | N1154: a volume lost its name to its own later naming |
| [1155](1155-a-lost-naming-of-a-higher-term.md) | N1155: a name in use turned to a lost volume of a higher term |
| [1160](1160-a-counter-came-round.md) | N1160 and N1161: a slot's counter came round |
| [1162](1162-a-ballast-that-is-too-small.md) | N1162 and N1163: the ballast is too small for long overwrites |
| [1164](1164-postponed-moves-all-at-once.md) | N1164: postponed moves all started again at once |
| [1165](1165-a-store-that-has-gone-back.md) | N1161 and N1165: a store that has gone back takes a counter again |
| [1166](1166-a-forgotten-slot-passes-before-the-move.md) | N1166: a forgotten slot passed before its cell had moved |
| [1167](1167-a-torn-frame-erased-the-gap.md) | N1167: a torn frame erased the gap that showed that a store had gone back |
| [1190](1190-an-overdue-source-beside-a-liar.md) | N1190: an overdue source beside a liar keeps a volume from being opened |
| [1191](1191-a-lost-trim-that-the-simulator-does-not-watch.md) | N1191: two faults destroy a trim in blocks that the simulator does not watch |
| [1200](1200-a-store-refuses-its-own-mark.md) | N1200: a store takes its own mark of damage for a foreign file |
| [1201](1201-an-arrival-that-has-passed-still-counts.md) | N1201: an arrival that has passed a client still makes its write unwanted |
| [1210](1210-losses-that-were-found-one-by-one.md) | N1210: losses that are found one by one keep a server unconfirmed |
| [1211](1211-a-pass-during-failed-reads.md) | N1211: a moment of failed reads cost a whole disk |
| [1212](1212-a-pass-without-room-for-the-catalog.md) | N1212: ten losses stopped all writers on a file system without room |
| [1213](1213-a-scrub-that-reported-no-damage.md) | N1213: a scrub reported no damage on a rotten disk |
| [1220](1220-a-name-waits-for-its-last-volume.md) | N1051 and N1155, the rest: a name waits for its last volume |
| [1221](1221-two-managers-give-one-name.md) | N1221: two managers that know nothing of each other give one name |
| [1222](1222-a-rename-that-was-half-done.md) | N1222: a rename that was half done |
| [1230](1230-every-cell-moves-after-a-start.md) | N1165: every cell moves at its first write after a start |
| [1231](1231-a-replayed-record-shared-a-counter.md) | N1231: a forgotten slot passed for a replayed record |
| [1232](1232-tests-that-the-moves-had-emptied.md) | N1232: the moves after a start had emptied some tests |
| [1240](1240-a-passing-read-error.md) | N1240: a passing read error cost a scrub the whole disk |
| [1241](1241-damage-that-was-found-before-the-order.md) | N1241: a scrub did not report damage that was found before the order |
| [1242](1242-in-sync-during-retries.md) | N1242: a server was in sync while its disk failed every read |
| [1243](1243-a-scrub-that-replaces-another.md) | N1243: a scrub that replaces another drops its findings |
| [1244](1244-a-commit-waited-for-each-piece.md) | N1244: a commit waited for the same bad page once for each piece |
| [1245](1245-a-piece-that-was-stranded-for-nothing.md) | N1245: a start kept a piece that nobody would remove |
| [1246](1246-a-stranded-piece-and-a-quarantine.md) | N1246: a quarantine removed a stranded piece |
| [1247](1247-stranded-pieces-on-a-full-disk.md) | N1247: stranded pieces held up their own rebuild |
| [1250](1250-a-liar-that-never-confirms-a-moves-end.md) | N1250: a liar that never confirmed the end of a move kept its sources active |
| [1251](1251-an-overdue-source-that-took-a-shard.md) | N1251: an overdue source that had taken a shard counted as a member that is down |
| [1260](1260-a-dead-hosts-writes-limit-its-successor.md) | N1260: a dead host's stalled writes limit its successor to one write at a time |
| [1261](1261-a-passing-connection-revived-a-waiter.md) | N1261: a connection that came and went made another one a waiter again |
| [1262](1262-keep-alives-judged-a-client-with-a-byte-left.md) | N1262: lost keep-alives counted against a client that could still be probed |
| [1263](1263-a-name-listed-twice.md) | N1263: a gateway listed a name twice |
| [1264](1264-keep-alives-ended-a-connection-in-a-cut.md) | N1264: frequent keep-alives ended connections in a passing cut |
| [1265](1265-a-write-that-waited-for-another-client.md) | N1265: a write that waited for one client made another's write unwanted |
| [1270](1270-what-surveys-cost.md) | N1270 and N1271: two stalls that are the price of N1110 and N1112 |
| [1272](1272-a-close-waits-for-a-member-that-is-behind.md) | N1272: beside f silent members, a close waits for a member that is behind |
| [1273](1273-surveys-displace-each-other.md) | N1273: the surveys of several volumes displaced each other's pages |
| [1274](1274-a-survey-waits-in-each-extent.md) | N1274: a survey waited for a dead member in each extent |
| [1275](1275-a-waiting-survey-floods-its-peers.md) | N1275: a survey that waited flooded its peers, and did not tell the one that was behind |
| [1276](1276-three-sources-that-have-committed.md) | N1276: a write that three sources have committed escaped a close, and N1277, its price |
| [1280](1280-a-saved-page-that-could-not-be-read.md) | N1280: a start that could not read a saved page gave it up |
| [1281](1281-a-closer-that-misses-a-drop.md) | N1281: a closer does not learn from the members that dead sources are dropped |
| [1282](1282-servers-that-are-heard-seldom.md) | N1282: a server that was heard less often than every 4 s never counted |
| [1283](1283-a-repeated-token-request.md) | N1283: a repeated request for a token was told that it did nothing |
| [1284](1284-a-report-that-was-given-up.md) | N1284: a recovery ended on reports that their servers had given up |
| [1300](1300-slow-links-take-a-gateways-memory.md) | N1300: servers that read slowly take a gateway past `memory_bytes` |
| [1301](1301-a-revoked-admin-reads-the-lists.md) | N1301: on an old copy, a revoked admin reads the lists until a server reports |
| [1310](1310-the-search-with-a-careless-admin.md) | The manager's search with a careless admin |
| [1311](1311-new-groups-helped-a-revoked-admin.md) | N1311: new groups helped a revoked admin |
| [1312](1312-the-first-groups-helped-a-revoked-admin.md) | N1312: the first groups helped a revoked admin |
| [1313](1313-a-copy-without-groups-trusts-most-servers.md) | N1313: a copy without groups trusts most of its servers |
| [1314](1314-most-servers-hid-a-revocation.md) | N1314: most servers hid a revocation |
| [1320](1320-no-member-of-an-old-record-is-left.md) | N1320: a client waits for the manager if no member of its record is left |
| [1321](1321-a-flood-that-looks-like-the-guest.md) | N1321: a flood of NBD connections from the guest's own address, or from very many |
| [1322](1322-a-lone-commit-beside-dormant-sources.md) | N1322: a member stays out of sync on a version that needs a dormant source |
| [1323](1323-a-dead-holders-garbage-at-f-members.md) | N1323: a dead holder's garbage at f members or fewer is never collected |
| [1324](1324-two-joiners-after-a-forced-resume.md) | N1324: after a forced `resume`, a volume waits beside two joiners and a dead member |
| [1331](1331-four-stranded-commits-are-adopted.md) | N1331: at 8+4, members adopt a write that four former liars have stranded |
| [1333](1333-two-stranded-commits-after-moves.md) | N1333: at 4+2, members adopt a write that two former liars have kept through moves |
| [1335](1335-a-drop-that-the-members-have-not-heard-of.md) | N1335: members that have not heard of a drop of sources adopt stranded commits |
| [1336](1336-two-drains-strand-two-commits.md) | N1336: where f is 1, two drains strand two commits, and a third liar has them adopted |
| [1337](1337-what-one-more-report-costs.md) | N1337: at 8+4, a read waits for a write that just six live members have committed |
| [1338](1338-a-joiner-that-holds-up-six-drains.md) | N1338: a new server that never says twice that it is in sync holds up drains for hours |
| [1339](1339-a-returning-source-keeps-a-needed-piece-in-quarantine.md) | N1339: a source that returns too early keeps a needed piece in quarantine |
| [1340](1340-ordinary-drains-piled-up-sources.md) | N1340: ordinary drains piled up sources, and then no volume could be opened |
| [1341](1341-a-write-and-a-trim-split-a-quota.md) | N1341: a holder's write and its trim split its quota |
| [1342](1342-attempts-on-the-pause-and-on-the-count-of-servers.md) | Attempts to break the fixes of N1340 and N1314 |
| [1350](1350-a-long-trim-exhausted-the-simulator.md) | N1350: a long trim exhausted the simulator |
| [1365](1365-a-dead-and-a-full-member-during-a-first-move.md) | N1365: at 4+2, a read waits beside a dead and a full member during a first move |
| [1370](1370-what-is-left-of-n1270.md) | N1370: what is left of N1270 |
| [1375](1375-attempts-on-the-skipped-rewrite.md) | Attempts to break the fix of N1270 |
| [1376](1376-a-false-commit.md) | N1376: a former liar's false commit |
| [1380](1380-attempts-to-narrow-n1221.md) | Attempts to narrow N1221 |
| [1385](1385-a-takeover-just-after-a-start.md) | N1385: a takeover just after a manager's start was refused |
| [1386](1386-a-scrub-repeats-old-findings.md) | N1386: a scrub repeats the findings of the one before |
| [1390](1390-servers-that-missed-the-first-volume.md) | The rest of N1311: servers that missed the first volume |
| [1391](1391-admins-that-have-joined-wait-for-the-first-volume.md) | N1313: admins that have joined wait for the first volume |
| [1395](1395-three-liars-held-up-every-admin.md) | N1395: three liars held up every admin, and other attempts on 1390 and 1391 |
| [1400](1400-a-signal-before-its-handler.md) | N1400: the audit stopped a recorder that was still being loaded |
| [1401](1401-set-ups-that-did-not-wait.md) | N1401: set-ups made their first volume before their servers were up |
| [1410](1410-a-late-request-made-a-token-good-again.md) | N1410: a late request made a spent token good again |
| [1411](1411-a-liar-takes-a-name-for-good.md) | N1411: after a lost manager, one liar can take a volume's name for good |
| [1412](1412-short-waits-use-up-the-keep-alives.md) | N1412: on full disks, short waits during one cut end a client's connection |
| [1413](1413-attempts-on-six-small-fixes.md) | Attempts to break six small fixes, and two seeds that show N1324 |
| [1420](1420-a-test-opened-a-revoked-attachment.md) | N1420: a test opened the attachment that it had just revoked |
| [1421](1421-a-quick-takeover-refused-commands.md) | N1421: after a quick takeover, the new leader refused commands |
| [1422](1422-a-test-asked-too-early-for-a-name.md) | N1422: a test asked too early which server a recovery waits for |
| [1430](1430-a-late-resume-ended-a-later-recovery.md) | N1430: a late `manager resume` ended a later recovery |
| [1431](1431-attempts-with-late-requests.md) | Attempts to break the fix of N1410, and the other requests that may arrive late |
| [1435](1435-a-new-cluster-kept-rows-of-a-blank-manager.md) | N1435: a new cluster kept the rows of a manager that had found the database empty |
| [1436](1436-a-late-revocation-by-key.md) | N1436: a late revocation that named a key was not overtaken |
| [1437](1437-a-detach-that-timed-out.md) | A `volume detach` that timed out once on a very busy machine |
| [1450](1450-findings-of-a-scrub-that-was-made-up-for.md) | N1450: no command reports the findings of a scrub that was made up for |
| [1455](1455-what-the-world-takes-for-a-broken-rule.md) | Two assertions of the manager's `World` that random requests trip |
| [1456](1456-a-server-revoked-in-some-of-its-groups.md) | N1456: after a recovery, a server is revoked in only some of its groups |
| [1460](1460-attempts-on-the-false-commit.md) | N1460 and N1461: attempts to break the fix of N1376 |
| [1470](1470-placeholders-use-up-a-budget.md) | N1470: placeholders use up a member's budget, so it cannot vouch |
| [1471](1471-an-overdue-source-beside-a-lost-block.md) | N1471: an overdue source stays active beside a lost block |
| [1472](1472-a-piece-that-is-counted-but-not-served.md) | N1472: the simulator counts a piece that its server does not serve |
| [1473](1473-a-run-that-does-not-settle.md) | N1473: a run at 8+2 does not settle |
| [1480](1480-attempts-on-three-small-fixes.md) | N1480, and attempts to break the fixes of N1456, N1421 and N1460 |
| [1481](1481-a-change-of-key-that-is-found-in-part.md) | N1480, in part: a change of key that is found in part is not confirmed |
| [1500](1500-a-sharers-write-sent-again.md) | A sharer's write that is sent again |
| [1505](1505-reads-wait-for-4f-plus-1.md) | Reads wait for 4f+1 reports |
| [1506](1506-names-are-confirmed-by-id.md) | After a restore, names are confirmed by id |
| [1507](1507-attempts-on-eight-fixes.md) | Attempts on eight fixes, and a second reading of their tests |
