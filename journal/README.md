# The journal

The journal has one entry for each key design decision. An entry gives the problem, the options with their measurements, the choice, and the guesses that turned out to be wrong. It
tells what was true when it was written, and is not updated afterwards. [The documentation](../docs/README.md) tells what is true now.

Entries up to 1970 name some branches and about fifty commits that are lost. Their figures stand, but their code cannot be looked up. Every commit that a later entry names is reachable from `main`.

[The entries on the first engine](first-engine/README.md) have a folder of their own. `cargo xtask journal` generates this table from the titles of the others.

| entry | what it is about |
|---|---|
| [1490](1490-a-second-engine.md) | A second engine |
| [1491](1491-async-tasks-without-io.md) | The second engine's logic is `async`, on a driver that does no I/O |
| [1492](1492-a-log-names-its-members-runs.md) | A log names its members' runs |
| [1510](1510-the-seal-of-a-segment.md) | The seal of a segment |
| [1511](1511-going-round-a-late-server.md) | Going round a late server |
| [1515](1515-the-catalog-as-a-merkle-b-tree.md) | The catalog as a Merkle B-tree |
| [1516](1516-one-catalog-decides-for-each-segment.md) | One catalog decides for each segment |
| [1520](1520-an-index-with-a-delta-in-every-page.md) | An index with a delta in every page |
| [1521](1521-the-cleaner-takes-a-census.md) | The cleaner takes a census |
| [1525](1525-the-holders-buffer.md) | Each block has its highest-numbered change, in whatever order changes end |
| [1526](1526-living-in-a-quota.md) | A holder keeps two reserves, and paces its guest by the cleaner |
| [1530](1530-the-stores-journal.md) | The store's journal is the only home of its rows |
| [1531](1531-a-store-takes-what-is-promised.md) | A store takes the space that has been promised |
| [1535](1535-the-manager-makes-records.md) | How the manager makes a volume's records |
| [1536](1536-how-quotas-are-shared.md) | How the manager shares out quotas |
| [1540](1540-one-thread-owns-a-volume.md) | One thread owns a volume |
| [1545](1545-stories-catch-the-mutants-and-seeds-find-the-rest.md) | Stories catch the second engine's mutants, and seeds look for what nobody thought of |
| [1546](1546-a-later-term-and-a-later-disk-leave-a-mark.md) | A log refuses the terms before its own, and a new disk leaps past the lost one |
| [1550](1550-a-second-opinion-on-the-seals.md) | A second opinion on the seals |
| [1551](1551-the-lies-of-the-second-engine.md) | The lies of the second engine |
| [1555](1555-registers-by-sector.md) | A shared log keeps a register for each sector |
| [1556](1556-stamps-only-from-the-steward.md) | Stamps have a tree of their own, and only the steward's count |
| [1560](1560-the-second-engines-baseline.md) | The second engine's baseline |
| [1565](1565-the-first-check-of-the-second-engine.md) | The first check of the second engine |
| [1570](1570-attachments-in-shared-mode.md) | Readers, standbys and sharers in the manager and the gateway |
| [1575](1575-a-review-of-full-disks.md) | A review of full disks |
| [1580](1580-upgrading-stored-data.md) | Upgrading stored data |
| [1581](1581-a-review-of-the-second-manager.md) | A review of the second manager |
| [1600](1600-torture-for-logs-commits-and-closes.md) | Torture for logs, commits and closes |
| [1610](1610-the-promises-on-the-second-engine.md) | The promises on the second engine |
| [1620](1620-repair-beyond-f-faults.md) | Repair beyond f faults |
| [1630](1630-winning-space-back.md) | Winning space back, and a search of full clusters |
| [1640](1640-claims-and-resting-standbys.md) | One process for an attachment, and a standby that rests |
| [1641](1641-three-repeated-writes.md) | Three ways in which a client repeats a write |
| [1650](1650-lying-clients-on-real-processes.md) | Lying clients on real processes |
| [1651](1651-hosts-take-turns.md) | Hosts take turns |
| [1660](1660-what-a-copy-of-the-manager-may-trust.md) | What a copy of the manager's state may trust |
| [1670](1670-cleaning-ahead-of-the-guest.md) | Cleaning ahead of the guest |
| [1675](1675-where-the-main-loads-cpu-goes.md) | Where the main load's CPU goes |
| [1680](1680-review-of-the-protocol.md) | A review of the protocol |
| [1681](1681-a-second-review-of-full-disks.md) | A second review of full disks |
| [1682](1682-review-of-the-managers-restore.md) | A review of the manager's restore |
| [1685](1685-a-second-reading-of-the-changed-checks.md) | A second reading of the changed checks |
| [1686](1686-stalls-that-the-long-checks-found.md) | Stalls that the long checks found |
| [1687](1687-two-stalls-among-fresh-seeds.md) | Two stalls among fresh seeds |
| [1690](1690-a-whole-tree-before-the-swap.md) | A whole tree before the swap |
| [1700](1700-freeing-litter-and-whole-large-blocks.md) | Freeing litter, and allocating large blocks whole |
| [1705](1705-the-last-findings-of-two-reviews.md) | The last findings of two reviews |
| [1710](1710-counting-what-snapshots-keep.md) | Counting what snapshots keep |
| [1711](1711-renewing-pinned-parts.md) | Renewing pinned parts |
| [1720](1720-clones-and-rollbacks.md) | Clones and rollbacks |
| [1730](1730-a-difference-compares-two-trees.md) | A difference compares two trees |
| [1731](1731-what-df-promises.md) | What `df` promises, and where a volume's figures come from |
| [1740](1740-what-the-operator-is-told.md) | What the operator is told |
| [1750](1750-the-http-api-and-tenants.md) | The HTTP API and tenants |
| [1755](1755-a-csi-driver-with-a-bridge-of-its-own.md) | A CSI driver with a bridge of its own |
| [1760](1760-where-the-spare-space-goes.md) | Where the spare space goes |
| [1770](1770-the-promises-of-snapshots-and-two-candidates.md) | The promises of snapshots, and the checks of two candidates |
| [1775](1775-a-running-guest-sees-a-resize.md) | A running guest sees a resize |
| [1776](1776-a-growing-volume-gets-more-groups.md) | A growing volume gets more groups |
| [1777](1777-libvirt-9-and-reconnection.md) | libvirt 9.0 and reconnection |
| [1780](1780-a-review-of-snapshots-and-clones.md) | A review of snapshots and clones |
| [1785](1785-a-review-of-the-api-and-the-operators-commands.md) | A review of the API and the operator's commands |
| [1790](1790-the-swap.md) | The swap |
| [1800](1800-late-copies.md) | Late copies of writes and requests |
| [1810](1810-wake-ups-are-not-the-gap.md) | Wake-ups are not the gap |
| [1820](1820-the-bytes-of-an-overwrite.md) | The bytes of an overwrite |
| [1830](1830-where-a-slow-request-waits.md) | Where a slow request waits |
| [1840](1840-a-peer-the-codes-and-the-price-of-checks.md) | A peer, the codes, and the price of checks |
| [1850](1850-the-manager-in-a-fleet.md) | The manager in a fleet |
| [1860](1860-a-full-server-and-a-large-volume.md) | A full server and a large volume |
| [1870](1870-the-second-engine-on-separate-machines.md) | The second engine on separate machines |
| [1880](1880-the-last-check-of-the-promises.md) | The last check of the promises |
| [1900](1900-a-claim-before-the-first-guest.md) | A claim before the first guest |
| [1901](1901-closes-that-two-checks-met.md) | The closes that two checks met |
| [1902](1902-the-late-copies-that-remain.md) | The late copies that remain |
| [1905](1905-a-drain-whose-manager-dies.md) | A drain whose manager dies |
| [1910](1910-one-need-disturbed-every-holder.md) | One need disturbed every holder |
| [1911](1911-the-full-counts-and-the-full-rate.md) | The full counts and the full rate |
| [1920](1920-reports-of-changes-and-reviews-in-turn.md) | Reports of changes, and reviews in turn |
| [1921](1921-two-thousand-commits-a-second.md) | Two thousand commits a second |
| [1930](1930-what-shortens-the-tails.md) | What shortens the tails |
| [1931](1931-the-table-at-the-release.md) | The table at the release |
| [1940](1940-small-parts-halve-the-copies-and-lose.md) | Small parts halve the copies, and lose |
| [1941](1941-what-a-census-can-remember.md) | What a census can remember |
| [1950](1950-staying-awake-for-a-lone-writer.md) | Staying awake for a lone writer |
| [1951](1951-a-flat-profile-and-fewer-workers.md) | A flat profile, and fewer workers |
| [1952](1952-what-holds-small-reads-back.md) | What holds small reads back |
| [1960](1960-seeds-with-bare-quorums.md) | Seeds with bare quorums catch the mutants that only stories caught |
| [1961](1961-a-review-of-the-csi-driver-and-200-clones.md) | A second reader finds four faults in the CSI driver, and 200 clones boot |
| [1965](1965-snapshots-keep-garbage.md) | Snapshots keep garbage |
| [1970](1970-the-promises-on-four-builds.md) | The promises on four builds |
| [1990](1990-the-open-bugs-at-the-swap.md) | The open bugs at the swap |
| [1991](1991-the-independent-scripts-on-the-swapped-tree.md) | The independent scripts on the swapped tree |
| [2000](2000-a-late-heartbeat-cost-every-log.md) | A late heartbeat cost every log of its server |
| [2001](2001-a-disk-that-was-put-back-stayed-silent.md) | A disk that was put back never spoke for its logs again |
| [2002](2002-rot-in-garbage-cost-every-log.md) | Rot in a journal's garbage cost every log of its server |
| [2003](2003-a-close-that-did-without-two-members.md) | A close went on without two members, and a liar hid a write |
| [2004](2004-a-restore-gave-servers-up-unasked.md) | A restore gave servers up that no admin had named |
| [2005](2005-a-way-out-for-a-log-without-a-quorum.md) | No command opened a volume whose log had lost more than 2f members |
| [2006](2006-a-stray-page-cost-a-whole-chunk.md) | A page that had gone astray cost a whole chunk of the journal |
| [2007](2007-a-salvage-kept-a-stale-verdict.md) | A salvage dropped writes that every server had |
| [2008](2008-a-salvage-hid-committed-data.md) | A salvage hid committed data behind a write that nobody could read |
| [2009](2009-a-salvage-stopped-a-guests-reads.md) | A salvage beside two dead servers stopped a guest's reads |
| [2010](2010-disks-that-were-put-back-twice.md) | Disks that were put back twice stayed silent |
| [2011](2011-a-disk-that-is-put-back-after-a-restore.md) | A disk that is put back after a restore stays silent |
| [2012](2012-blank-disks-vouch-for-a-back-up.md) | After a restore, blank disks vouch for the back-up's record |
| [2020](2020-a-refused-write-shows-through-a-merge.md) | A refused write shows through a merge |
| [2021](2021-a-refusal-for-a-block-that-was-replaced.md) | A refusal for a block that was replaced already |
| [2022](2022-qemu-repeats-a-write-after-enospc.md) | QEMU repeats a write after ENOSPC |
| [2023](2023-a-dropped-trim-ends-in-success.md) | A dropped trim ends in success |
| [2024](2024-a-close-makes-holes-of-written-zeros.md) | A close makes holes of written zeros |
| [2025](2025-the-uneven-edge-of-a-trim-fills-a-hole.md) | The uneven edge of a trim fills a hole |
| [2026](2026-stamps-of-holes-stop-a-shared-volume.md) | The stamps of trimmed holes stop a shared volume |
| [2027](2027-a-sharer-waits-for-spare-space.md) | A sharer waits for spare space |
| [2028](2028-a-command-goes-on-with-another-volume.md) | A command goes on with another volume |
| [2029](2029-a-resize-succeeds-before-it-holds.md) | A resize succeeds before it holds |
| [2030](2030-a-refused-attach-acts-when-it-is-repeated.md) | A refused attach acts when it is repeated |
| [2031](2031-a-repeated-resize-hangs-up-on-a-later-guest.md) | A repeated resize hangs up on a later guest |
| [2032](2032-a-clone-with-a-short-wait-is-never-made.md) | A clone with a short wait is never made |
| [2040](2040-a-second-copy-with-other-data.md) | A second copy with other data |
| [2041](2041-a-second-copy-in-other-parts.md) | A second copy in other parts |
| [2042](2042-two-gateways-had-one-ledger.md) | Two gateways had one ledger |
| [2043](2043-errors-after-a-clean-restart.md) | Errors after a clean restart |
| [2044](2044-the-previews-had-our-formats-names.md) | The previews had our formats' names |
| [2045](2045-a-back-up-replaced-another-clusters.md) | A back-up replaced another cluster's |
| [2046](2046-sigterm-dropped-a-request-in-parts.md) | SIGTERM dropped a request in parts |
| [2047](2047-sigterm-cut-off-the-last-replies.md) | SIGTERM cut off the last replies |
| [2048](2048-a-clean-disconnect-dropped-requests.md) | A clean disconnect dropped requests |
| [2049](2049-a-refusal-renews-itself.md) | A refusal renews itself |
| [2060](2060-a-long-move-deleted-the-leavers-copy.md) | A long move deleted the leaver's copy |
| [2061](2061-a-stuck-or-lying-joiner-was-never-replaced.md) | A stuck or lying joiner was never replaced |
| [2062](2062-which-side-of-a-failed-move-goes.md) | Which side of a failed move goes |
| [2063](2063-a-full-server-forgot-some-of-its-rot.md) | A full server forgot some of its rot |
| [2064](2064-a-server-with-a-hung-disk-counted-as-up.md) | A server with a hung disk counted as up |
| [2065](2065-unreadable-slots-passed-a-scrub.md) | Unreadable slots passed a scrub |
| [2066](2066-a-restore-lost-a-volume-whose-group-no-server-knew.md) | A restore lost a volume whose group no server knew |
| [2067](2067-a-leaver-that-was-only-switched-off-lost-its-copy.md) | A leaver that was only switched off lost its copy |
| [2080](2080-a-new-server-and-the-machines-free-space.md) | A new server's share followed the machine's free space |
| [2081](2081-an-old-copy-that-took-another-path.md) | The case of the old copy played another path than it said |
| [2082](2082-a-command-aborted-after-it-had-succeeded.md) | A command aborted after it had succeeded |
| [2083](2083-copies-of-a-pods-mount.md) | Other programs kept copies of a pod's mount |
| [2084](2084-room-that-came-after-the-refusal.md) | `df` showed room that came after the refusal |
| [2085](2085-failures-come-last.md) | Failures come last |
| [2086](2086-a-dead-joiner-on-nearly-full-disks.md) | A dead joiner kept its seat on nearly full disks |
| [2087](2087-a-pause-before-the-opening.md) | A pause that came before the opening |
| [2100](2100-e2fsck-lost-a-journal-on-full-disks.md) | e2fsck lost a journal on full disks |
| [2101](2101-a-read-only-pod-read-old-blocks.md) | A read-only pod read old blocks |
| [2102](2102-a-reader-on-another-node-read-another-file.md) | A reader on another node read another file |
| [2103](2103-an-ext4-whose-growth-was-cut-short.md) | An ext4 whose growth was cut short |
| [2104](2104-a-small-claim-had-no-journal.md) | A small claim had no journal |
| [2105](2105-a-detach-succeeded-without-its-fence.md) | A detach succeeded without its fence |
| [2106](2106-a-failed-mkfs-spoiled-its-claim.md) | A failed mkfs spoiled its claim |
| [2107](2107-a-bridge-misread-the-apis-refusals.md) | A bridge misread the API's refusals |
| [2108](2108-a-resize-hung-a-sharer-that-was-sending.md) | A resize hung a sharer that was sending |
| [2109](2109-a-detached-pod-hung-while-its-gateway-was-down.md) | A detached pod hung while its gateway was down |
| [2110](2110-a-volumes-name-hid-an-old-database.md) | A volume's name hid an old database |
| [2111](2111-e2fsck-made-a-corrupt-lost-and-found.md) | e2fsck made a corrupt lost+found |
| [2112](2112-an-expanded-ext4-did-not-mount-on-full-disks.md) | An expanded ext4 did not mount on full disks |
| [2113](2113-a-detach-from-all-nodes-had-no-fence.md) | A detach from all nodes had no fence |
| [2114](2114-a-bridge-died-during-mkfs.md) | A bridge died during mkfs |
| [2120](2120-a-copy-is-cut-anew.md) | A copy is cut anew |
| [2121](2121-a-restart-forgets-a-failed-write.md) | A restart forgets a failed write |
| [2122](2122-a-restart-gives-a-stopped-guest-eio.md) | A restart gives a stopped guest EIO |
| [2123](2123-a-trim-gets-eio-after-enospc.md) | A trim gets EIO after ENOSPC |
| [2124](2124-a-trim-frees-nothing-after-enospc.md) | A trim frees nothing after ENOSPC |
| [2125](2125-a-program-gets-eio-each-time-after-enospc.md) | A program gets EIO each time after ENOSPC |
| [2126](2126-a-long-write-is-repeated-from-its-start.md) | A long write is repeated from its start |
| [2127](2127-a-look-at-a-uri-gives-its-guest-eio.md) | A look at a URI gives its guest EIO |
| [2128](2128-a-reader-saw-half-of-a-write-of-zeros.md) | A reader saw half of a write of zeros |
| [2130](2130-a-new-client-gets-eio-where-it-has-read.md) | A new client gets EIO where it has read |
| [2131](2131-a-restart-before-a-guest-stops.md) | A restart before a guest stops |
| [2132](2132-an-encrypted-guest-repeats-its-pieces.md) | An encrypted guest repeats its pieces |
| [2133](2133-a-backup-of-a-stopped-guest.md) | A back-up of a stopped guest |
| [2134](2134-an-old-size-after-a-managers-restart.md) | An old size after a manager's restart |
| [2135](2135-an-attach-gives-another-volumes-uri.md) | An attach gives another volume's URI |
| [2140](2140-a-salvage-beside-blank-disks-dropped-a-write.md) | A salvage beside blank disks dropped a write |
| [2141](2141-a-salvage-on-seven-servers-hid-committed-data.md) | A salvage on seven servers hid committed data |
| [2142](2142-a-restore-after-anothers-change-of-key.md) | A restore took a sharer's disk after another gateway's change of key |
| [2200](2200-a-key-that-was-changed-still-writes.md) | A key that was changed still writes |
| [2201](2201-a-close-that-no-commit-can-hold.md) | A close that no commit can hold |
| [2202](2202-a-slow-read-finds-a-backdated-entry.md) | A slow read finds a backdated entry |
| [2203](2203-liars-in-turn-certify-a-false-block.md) | Liars in turn certify a false block |
| [2204](2204-a-stranger-halts-a-resumed-manager.md) | A stranger halts a resumed manager |
| [2205](2205-a-holder-that-renews-its-log-is-never-deposed.md) | A holder that renews its log is never deposed |
| [2206](2206-padded-tags-take-a-gateways-memory.md) | Padded tags take a gateway's memory |
| [2207](2207-a-host-hoards-all-room.md) | A host hoards all room |
| [2208](2208-new-servers-get-no-shard-beside-a-liar.md) | New servers get no shard beside a liar |
| [2209](2209-two-liars-in-one-rack-fill-an-empty-cluster.md) | Two liars in one rack fill an empty cluster |
| [2210](2210-one-small-server-limits-its-groups.md) | One small server limits its groups |
| [2211](2211-a-reader-starves-a-distant-sharer.md) | A reader starves a distant sharer |
| [2212](2212-a-false-label-hides-a-liar.md) | A false label hides a liar |
| [2213](2213-a-liar-keeps-data-moving.md) | A liar keeps data moving |
| [2214](2214-litter-holds-up-a-rebuild.md) | Litter holds up a rebuild |
| [2215](2215-a-change-of-logs-waits-for-a-manager.md) | A change of logs waits for a manager |
| [2216](2216-a-standbys-read-waits-for-a-manager.md) | A standby's read waits for a manager |
| [2217](2217-a-member-that-has-lied-is-not-asked-again.md) | A member that has lied is not asked again |
| [2218](2218-a-queued-write-cannot-be-withdrawn.md) | A queued write cannot be withdrawn |
| [2219](2219-a-dead-twin-keeps-its-claim.md) | A dead twin keeps its claim |
| [2220](2220-a-program-cannot-claim-a-new-attachment.md) | A program cannot claim a new attachment |
| [2221](2221-anybody-gets-a-volumes-record.md) | Anybody gets a volume's record |
| [2230](2230-memory-that-nobody-is-charged-for.md) | Memory that nobody is charged for |
| [2231](2231-no-new-volume-until-most-servers-report.md) | No new volume until most servers report |
| [2232](2232-the-judges-excused-too-many-errors.md) | The judges excused too many of a sharer's errors |
| [2300](2300-an-old-copy-of-the-manager-gives-a-groups-id-away.md) | A volume cannot be read again after the manager has briefly run on an old copy |
| [2301](2301-a-restore-destroys-a-volume-whose-deletion-had-failed.md) | A restore destroys a volume whose `delete` had failed, even from a fresh back-up |
| [2302](2302-a-dead-sharers-write-lands-on-a-later-acknowledged-one.md) | A dead sharer's write lands on a write that began after its death |
| [2303](2303-a-deleted-volume-comes-back-after-a-restore.md) | A deleted volume comes back after a restore |
| [2304](2304-a-name-means-an-older-volume-after-two-rollbacks.md) | A name means an older volume |
| [2305](2305-a-migrated-guest-hangs-for-good-if-the-manager-answers-late.md) | After a live migration the guest hangs for good, and its gateway is accused with `certain` evidence |
| [2306](2306-a-large-shared-volume-fills-the-disks-with-garbage.md) | A large volume in shared mode never frees garbage: it fills the cluster, gets ENOSPC, and then hangs |
| [2307](2307-a-guest-hangs-after-servers-come-back-at-new-addresses.md) | Guests hang for good after servers come back at new addresses |
| [2308](2308-a-reader-stops-a-guests-reads-beside-2f-dead-servers.md) | A reader stops a guest's reads beside 2f dead servers |
| [2309](2309-an-export-with-two-servers-down-hangs-and-leaves-the-volume-unreadable.md) | With 2f servers down, `volume export` hangs after any reader, and then nobody can read the volume |
| [2310](2310-a-detached-clone-is-unreadable-once-two-servers-die-amid-its-flattening.md) | A detached volume cannot be attached or read if 2f servers die while the steward works on it |
| [2311](2311-deleting-a-snapshot-makes-a-volume-unreadable-beside-2f-dead.md) | Deleting a snapshot makes a cleanly detached volume unreadable beside 2f silent servers |
| [2312](2312-exporting-a-snapshot-stops-the-volumes-readers-beside-2f-dead.md) | An export of a snapshot stops the volume's own readers beside 2f dead servers |
| [2313](2313-a-snapshots-reader-hangs-without-the-manager.md) | A snapshot's reader hangs without the manager |
| [2314](2314-reads-hang-after-servers-restart-without-a-manager.md) | With no manager, reads hang once four servers have restarted |
| [2315](2315-servers-hang-when-another-program-takes-their-logs-space.md) | A server hands the space of its logs to the program that fills its file system, and then hangs |
| [2316](2316-overwrites-hang-after-a-restart-on-a-full-file-system.md) | After a restart on a file system that another program has filled, writes hang in promised space |
| [2317](2317-overwrites-hang-after-a-restart-on-a-full-xfs.md) | After a restart on a full XFS, overwrites hang in promised space |
| [2318](2318-overwrites-hang-while-a-full-server-sheds-shards.md) | While a full server sheds shards, one dead server stalls overwrites for a minute at a time |
| [2319](2319-a-full-dev-cluster-loses-its-manager-and-overwrites-hang.md) | A full dev cluster loses its manager, overwrites hang, and `dev up` fails |
| [2320](2320-small-reads-beside-a-reader-take-the-gateway-past-its-memory.md) | Small reads of a volume in shared mode took the gateway past `memory_bytes` |
| [2321](2321-a-gateway-passes-its-memory-when-reads-stall.md) | A gateway took up to twice its `memory_bytes` while reads waited for paused servers |
| [2322](2322-a-read-hangs-behind-one-stalled-write-on-a-busy-host.md) | With 2f servers down or full disks, a guest with ONE waiting write cannot read, if its host has nine other busy guests |
| [2323](2323-a-pods-reads-hang-behind-sixteen-writes-on-full-disks.md) | A pod's reads hang behind sixteen writes on full disks |
| [2324](2324-an-xfs-claim-cannot-be-read-or-emptied-on-full-disks.md) | On full disks an XFS claim cannot be mounted, so neither read nor emptied |
| [2325](2325-a-healthy-volume-waits-for-the-stalled-volumes-of-its-host.md) | A volume whose servers are all up waits for over a minute, because other volumes of its host have lost theirs |
| [2326](2326-one-dead-name-server-stalls-the-managers-on-etcd.md) | One dead name server of two stalls the managers on etcd, and guests with them |
| [2327](2327-servers-never-find-the-new-leader-beside-a-dead-name-server.md) | With slow lookups, servers never find the new leader |
| [2328](2328-a-refused-read-stops-a-volume-with-a-rate-limit.md) | After one read that fails with `OutOfRange`, a volume with a rate limit answers nothing more |
| [2329](2329-a-standbys-refused-write-fences-the-holder.md) | A standby's write that fails with `OutOfRange` fences the running guest |
| [2330](2330-a-paused-lone-sharer-gets-eio-because-of-a-reader.md) | A paused gateway's guest gets EIO because a reader was attached |
| [2331](2331-a-live-export-gives-overwrites-enospc.md) | `export --live` gives a running guest ENOSPC for overwrites |
| [2332](2332-an-overwrite-of-what-followed-a-snapshot-gets-enospc.md) | An overwrite of what was written after the last snapshot gets ENOSPC |
| [2333](2333-a-trim-gets-enospc-after-snapshots-on-full-disks.md) | On full disks, a trim of one whole block gets ENOSPC after some snapshots |
| [2334](2334-one-old-disk-stops-all-guests-after-a-restore.md) | After a restore, one old disk stops the guests until an admin acts |
| [2335](2335-a-restore-takes-a-volume-from-its-running-guest.md) | A restore takes a volume from its running guest |
| [2336](2336-a-guest-loses-its-disk-at-resume-after-a-change-of-key.md) | A guest loses its disk at `resume`, after its gateway's key was changed |
| [2337](2337-a-restore-never-ends-after-a-rotation-of-keys.md) | A restore never ends after a rotation of keys |
| [2338](2338-a-restore-with-a-slow-clock-stops-every-volume.md) | A restore with a slow clock stops every volume, also once the clock is right |
| [2339](2339-a-removed-admin-is-obeyed-after-a-copy-is-migrated.md) | A removed admin deletes a volume after a copy is migrated |
| [2340](2340-a-removed-server-is-let-in-again-after-a-restore.md) | A removed server's key is good again after a restore |
| [2341](2341-revoke-misses-a-server-whose-name-was-used-again.md) | After a restore, `revoke s0` succeeds and leaves s0 in every group |
| [2342](2342-wait-ok-succeeds-unchecked-after-a-managers-restart.md) | `status --wait-ok` succeeds without its check if the manager restarts meanwhile |
| [2343](2343-wait-ok-never-succeeds-while-shared-volumes-are-busy.md) | `status --wait-ok` does not succeed while many shared volumes are busy |
| [2344](2344-a-moved-guest-loses-its-disk-when-the-gateway-restarts.md) | A guest that was moved as UPGRADING says gets I/O errors when its gateway restarts |
| [2345](2345-a-luks-guest-cannot-be-moved.md) | A guest on GUESTS' LUKS set-up cannot be moved while it runs |
| [2346](2346-a-rebuild-ignores-the-throttle-without-a-manager.md) | A server that starts while no manager runs rebuilds with no throttle |
| [2347](2347-a-paused-import-leaves-half-a-volume.md) | An `import --create` that was paused for 35 s fails, and leaves half an image under the volume's name |
| [2348](2348-an-upgrade-under-nohup-fails-at-logout.md) | An upgrade under `nohup` fails at logout |
| [2349](2349-dev-up-never-works-again-after-ctrl-c.md) | After Ctrl-C during `dev up --detach`, `dev down` misses a node and `dev up` always fails |
| [2350](2350-a-moved-dev-cluster-does-not-start.md) | A dev cluster that was moved to another disk does not start, and its hint cannot be followed |
| [2390](2390-leads-without-a-test.md) | Leads without a test |
| [2391](2391-a-server-whose-disk-fails-reads-and-writes-is-never-replaced.md) | A server whose slots fail both reads and writes is never replaced |
| [2392](2392-a-full-server-that-restarts-never-gets-back-what-rot-destroyed.md) | A full server that restarts cleanly never gets back what rot destroyed |
| [2393](2393-writes-hang-beside-spares-while-a-leaver-is-in-maintenance.md) | Writes hang beside two spares while a leaver is in maintenance |
| [2394](2394-a-snapshots-reader-hangs-without-the-manager-after-a-change-of-key.md) | A snapshot's reader hangs without the manager after another gateway's change of key |
| [2395](2395-a-claim-never-mounts-after-a-plugins-restart-on-full-disks.md) | A claim never mounts after a plugin's restart on full disks |
| [2396](2396-a-claim-whose-gateway-dies-in-mkfs-never-mounts-elsewhere.md) | A claim whose gateway dies in mkfs never mounts elsewhere |
| [2397](2397-a-detached-pod-hangs-while-its-gateway-is-paused.md) | A detached pod hangs while its gateway is paused |
| [2400](2400-a-search-of-lost-managers.md) | A search of lost managers |
| [2401](2401-a-slow-clock-let-blank-disks-vote.md) | A slow clock let blank disks vote after a restore |
| [2402](2402-an-idle-volume-never-opened-after-its-disks-were-put-back.md) | An idle volume never opened after its disks were put back |
| [2403](2403-a-restore-destroyed-a-snapshot-whose-deletion-had-failed.md) | A restore destroyed a snapshot whose deletion had failed |
| [2404](2404-a-restore-silenced-disks-that-were-away-during-its-back-up.md) | A restore silenced disks that were away during its back-up |
| [2405](2405-one-server-refuses-a-restored-manager.md) | One server refuses a restored manager |
| [2420](2420-revoke-was-confirmed-while-a-grant-was-valid.md) | `revoke` was confirmed while the node's grant was valid |
| [2421](2421-no-segment-is-stored-under-a-grant-to-read.md) | No segment is stored under a grant to read |
| [2422](2422-a-snapshot-obeys-a-revoked-admin.md) | A manager on a snapshot obeys a revoked admin |
| [2423](2423-blank-leavers-fork-a-group.md) | Blank leavers fork a group after a restore |
| [2440](2440-a-sharer-waits-for-room.md) | A sharer waits for room, and is not told ENOSPC |
| [2441](2441-an-attempt-to-refute-no-cure.md) | An attempt to refute "no cure" |
| [2442](2442-a-dead-sharers-write-waited-behind-a-proxy.md) | A dead sharer's write waited behind a proxy |
| [2443](2443-a-killed-sharers-hang-up-was-stuck.md) | A killed sharer's hang-up was stuck behind its data |
| [2444](2444-a-waiting-write-paused-the-other-sharers.md) | A waiting write paused the other sharers |
| [2445](2445-an-upgrade-gave-new-writes-eio.md) | An upgrade gave new writes EIO |
| [2446](2446-an-exclusive-volume-was-logged-as-shared.md) | An exclusive volume was logged as a shared one |
| [2447](2447-a-cut-gave-eio-to-writes-without-effect.md) | A cut gave EIO to writes that had changed nothing |
| [2448](2448-a-stop-without-a-manager-gave-eio.md) | A stop without a manager gave waiting writes EIO |
| [2460](2460-a-salvage-decides-again.md) | A salvage did not decide again when servers came back |
| [2461](2461-a-salvage-presumed-a-segment.md) | A salvage presumed that a server which was down had every segment |
| [2462](2462-one-removal-was-consent-for-others.md) | The removal of one server counted as consent for others |
| [2463](2463-a-removal-ignored-the-host-of-a-clone.md) | A server was removed before a clone's host had heard |
| [2464](2464-a-reader-took-a-busy-manager-for-absent.md) | A reader took a busy manager for an absent one |
| [2465](2465-a-survivors-read-stalled-for-minutes.md) | A survivor's read stalled for minutes |
| [2466](2466-a-correct-reader-starved-a-slow-sharer.md) | A correct reader starved a sharer on slow links |
| [2467](2467-reads-of-hot-blocks-take-three-rounds.md) | Too many reads of hot blocks take three rounds |
| [2480](2480-rot-in-a-removal-cost-a-server-its-logs.md) | Rot in the record of a removal cost a server its logs |
| [2481](2481-what-the-store-assumed-of-linux-and-redb.md) | What the store and the manager wrongly assumed of Linux and redb |
| [2500](2500-a-repeated-deletion-confirms-another-volume.md) | A repeated deletion confirms another volume |
| [2501](2501-a-repeated-request-describes-another-volume.md) | A repeated request describes another volume |
| [2502](2502-a-repeated-attach-gets-its-successors-uri.md) | A repeated attach gets its successor's URI |
| [2503](2503-a-retried-csi-call-succeeds-unconfirmed.md) | A retried CSI call succeeds unconfirmed |
| [2504](2504-an-empty-volume-holds-a-clones-data.md) | An empty volume holds a clone's data |
| [2505](2505-an-import-is-done-already-with-half-a-snapshot.md) | An import is done already with half a snapshot |
| [2510](2510-a-tenants-changes-get-429.md) | A tenant's changes get 429 |
| [2511](2511-a-clones-trim-of-holes-gets-enospc.md) | A clone's trim of holes gets ENOSPC |
| [2512](2512-no-server-can-be-drained-or-removed.md) | No server can be drained or removed |
| [2513](2513-new-volumes-hang-in-a-repaired-cluster.md) | New volumes hang in a repaired cluster |
| [2514](2514-a-deletion-never-ends-and-its-name-is-never-free.md) | A deletion never ends, and its name is never free |
| [2515](2515-a-lost-volume-can-never-be-deleted.md) | A lost volume can never be deleted |
| [2516](2516-a-servers-removal-never-ends.md) | A server's removal never ends |
| [2517](2517-a-detached-volume-is-unreadable-after-a-power-cut.md) | A detached volume is unreadable after a power cut |
| [2518](2518-a-detached-volume-is-unreadable-after-a-reader-has-left.md) | A detached volume is unreadable after a reader has left |
| [2519](2519-a-volumes-only-reader-hangs.md) | A volume's only reader hangs |
| [2520](2520-a-running-guest-stops-reading-when-dead-servers-are-replaced.md) | A running guest stops reading when dead servers are replaced |
| [2521](2521-busy-guests-reads-starve.md) | Busy guests' reads starve |
| [2522](2522-a-shared-volume-hangs-for-good.md) | A shared volume hangs for good |
| [2523](2523-a-volume-never-opens-while-a-snapshot-waits.md) | A volume never opens while a snapshot waits |
| [2524](2524-volumes-never-open-after-their-gateways-crash.md) | Volumes never open after their gateway's crash |
| [2525](2525-a-restarted-gateway-takes-back-another-tenants-volume.md) | A restarted gateway takes back another tenant's volume |
| [2526](2526-a-removed-tenants-token-works-on-a-snapshot.md) | A removed tenant's token works on a snapshot |
| [2527](2527-a-revoked-api-token-works-again.md) | A revoked API token works again |
| [2528](2528-a-manager-misses-a-copy-after-a-start-on-a-full-xfs.md) | A manager misses a copy after a start on a full XFS |
| [2529](2529-a-revoked-token-that-the-api-made-is-obeyed-on-a-snapshot.md) | A revoked token that the API made is obeyed on a snapshot |
| [2530](2530-a-repeated-csi-clone-gets-already-exists.md) | A repeated CSI clone gets `ALREADY_EXISTS` |
| [2531](2531-revoke-is-done-already-and-the-hosts-key-works.md) | `revoke` is done already, and the host's key works |
| [2532](2532-an-ended-join-token-admits-an-admin.md) | An ended join token admits an admin |
| [2533](2533-the-removal-of-an-images-server-never-ends.md) | The removal of an image's server never ends |
| [2534](2534-the-manager-does-not-start-and-needs-its-back-up.md) | The manager does not start, and needs its back-up |
| [2600](2600-writes-stall-for-a-minute-after-hung-servers-are-rebooted.md) | Writes stall for a minute after hung servers are rebooted |
| [2601](2601-a-disk-with-a-long-queue-counts-as-hung.md) | A disk with a long queue counts as hung |
| [2602](2602-a-sharers-large-write-starves-behind-its-small-ones.md) | A sharer's large write starves behind its small ones |
| [2620](2620-a-liar-hides-a-dead-sharers-entry.md) | A liar hides a dead sharer's entry from block status and large reads |
| [2621](2621-a-replayed-timestamp-lifts-a-dead-sharer.md) | A replayed timestamp lifts a dead sharer beyond its survivor |
| [2622](2622-a-reader-took-a-manager-that-held-its-petition-for-an-absent-one.md) | A reader took a manager that held its petition for an absent one |
| [2623](2623-a-writer-that-came-and-went-left-a-volume-unreadable.md) | A writer that came and went left a detached volume unreadable |
| [2624](2624-new-logs-were-made-on-blank-disks.md) | New logs were made on blank disks that waited for admission |
| [2625](2625-blank-disks-were-admitted-beside-writes-in-the-log.md) | Blank disks were admitted beside writes that were only in the log |
| [2626](2626-a-guests-reads-stopped-when-servers-returned.md) | A guest's reads stopped when servers returned while no manager ran |
| [2627](2627-a-guest-that-took-over-beside-a-reader-reads-nothing.md) | A guest that took over beside a reader reads nothing beside 2f dead servers |
| [2628](2628-a-new-epoch-of-grants-stops-a-guests-reads.md) | A new epoch of grants stops a guest's reads beside 2f dead servers |
| [2629](2629-a-reader-stops-a-guests-reads-beside-two-hung-disks.md) | A reader stops a guest's reads beside two hung disks |
| [2630](2630-old-answers-passed-for-a-quorum.md) | Old answers passed for a quorum |
| [2631](2631-import-diff-failed-beside-two-paused-servers.md) | `import-diff` failed beside two paused servers |
| [2632](2632-a-rollback-after-an-export-leaves-a-volume-unreadable.md) | A rollback after an export beside 2f dead servers leaves the volume unreadable |
| [2640](2640-a-copy-that-qemu-cuts-anew-undid-a-sharers-write.md) | A copy that QEMU cuts anew undid a sharer's write |
| [2641](2641-a-killed-sharers-write-outlived-its-wait.md) | A killed sharer's write outlived its wait |
| [2642](2642-a-write-that-was-not-yet-overdue-paused-the-other-sharers.md) | A write that was not yet overdue paused the other sharers |
| [2643](2643-a-clean-restart-gives-eio-to-a-write-that-waits-for-the-manager.md) | A clean restart gives EIO to a write that waits for the manager |
| [2644](2644-short-waits-used-up-a-connections-keep-alives.md) | Short waits used up a connection's keep-alives |
| [2645](2645-a-dead-hosts-stalled-writes-limited-its-successor.md) | A dead host's stalled writes limited its successor |
| [2646](2646-a-write-in-parts-that-had-changed-nothing-got-eio.md) | A write in parts that had changed nothing got EIO |
| [2647](2647-a-stall-of-20-s-gives-a-tcp-sharer-eio.md) | A stall of 20 s gives a TCP sharer EIO |
| [2660](2660-blank-disks-vote-after-a-start-on-a-snapshot-with-a-slow-clock.md) | Blank disks vote after a start on a snapshot with a slow clock |
| [2661](2661-a-former-disk-vouches-for-a-later-log.md) | A former disk vouches for a later log |
| [2662](2662-a-failed-deletion-of-a-snapshot-takes-effect-after-a-rollback-and-a-restore.md) | A failed deletion of a snapshot takes effect after a rollback and a restore |
| [2663](2663-writes-hang-after-two-small-servers-are-moved-to-one-rack.md) | Writes hang after two small servers are moved to one rack |
| [2664](2664-a-hosts-revoked-api-token-is-obeyed-on-a-snapshot.md) | A host's revoked API token is obeyed on a snapshot |
| [2665](2665-blank-leavers-fork-a-group-that-was-empty-in-the-back-up.md) | Blank leavers fork a group that was empty in the back-up |
| [2666](2666-a-salvage-and-a-replacement-wait-for-each-other.md) | A salvage and a replacement wait for each other |
| [2667](2667-a-pending-deletion-can-never-be-salvaged-after-a-restore.md) | A pending deletion can never be salvaged after a restore |
| [2668](2668-a-restore-drops-the-groups-that-a-growth-had-yet-to-add.md) | A restore drops the groups that a growth had yet to add |
| [2669](2669-a-restore-forgets-a-revocation-behind-a-trace.md) | A restore forgets a revocation behind a trace |
| [2670](2670-a-salvage-succeeds-for-a-deleted-namesake.md) | A salvage succeeds for a deleted namesake |
| [2671](2671-a-failed-renaming-takes-effect-after-a-rollback-and-a-restore.md) | A failed renaming takes effect after a rollback and a restore |
| [2672](2672-a-deleted-image-cannot-be-salvaged-by-its-name-after-a-restore.md) | A deleted image cannot be salvaged by its name after a restore |
| [2673](2673-a-failed-detach-stops-a-guest-in-a-later-restore.md) | A failed detach stops a guest in a later restore |
| [2680](2680-ok-while-a-programs-calls-hang.md) | The health is `ok` while the calls of a program that uses the library hang |
| [2681](2681-init-failed-after-the-loss-of-the-admins-key.md) | `init` failed after the loss of the admin's key |
| [2682](2682-no-member-of-a-hosts-old-record-is-left.md) | No member of a host's old record is left |
| [2683](2683-a-detach-left-no-line-in-the-audit-trail.md) | A detach could leave no line in the audit trail |
| [2684](2684-a-scrub-succeeded-with-a-server-unread.md) | A scrub succeeded though a server had read nothing |
| [2685](2685-a-manager-exits-during-a-back-up.md) | A manager exits if it starts during a back-up |
| [2686](2686-a-repeated-upgrade-skips-a-confirmation.md) | A repeated upgrade does not wait for its copy's name |
| [2687](2687-an-import-leaves-its-volume-attached.md) | An import succeeds, and leaves its volume attached |
| [2688](2688-rebuilt-disks-still-count-as-blank.md) | Rebuilt disks still count as blank after `--wait-ok` |
| [2700](2700-a-repeated-request-confirmed-a-later-snapshot.md) | A repeated request confirmed a later snapshot |
| [2701](2701-an-old-size-after-a-short-cut.md) | An old size after a short cut |
| [2702](2702-two-reads-disagree-on-the-order-of-two-sectors.md) | Two reads disagree on the order of two sectors |
| [2703](2703-a-repeated-clone-described-another-volume.md) | A repeated clone described another volume |
| [2704](2704-a-csi-clone-of-another-source-succeeded.md) | A CSI clone of another source succeeded |
| [2705](2705-a-claim-with-large-blocks-never-mounted.md) | A claim with large blocks never mounted |
| [2706](2706-a-grown-volume-gets-enospc-beside-empty-servers.md) | A grown volume gets ENOSPC beside empty servers |
| [2707](2707-large-reads-of-overlapping-entries-take-a-gateway-past-its-memory.md) | Large reads of overlapping entries take a gateway past its memory |
| [2800](2800-torture-took-any-new-log-for-a-detach.md) | Torture took any new log for a detach in force |
| [2801](2801-a-writer-that-only-read-opened-its-volume-too-soon.md) | A writer that only read opened its volume too soon, or never |
| [2802](2802-a-reader-stops-a-guest-that-is-cut-off-from-two-servers.md) | A reader stops the reads of a guest that is cut off from two servers |
| [2803](2803-a-pack-beside-dead-servers-leaves-an-old-write-thin.md) | A guest cannot read an old write once the two dead servers have changed twice |
| [2804](2804-reads-hang-if-2f-servers-die-as-a-close-ends.md) | Reads hang if the last of 2f servers dies as a close ends |
| [2805](2805-a-paused-manager-let-a-writer-open.md) | A paused manager let a writer leave a volume unreadable |
| [2806](2806-a-guest-that-started-beside-2f-dead-never-writes.md) | A guest that started beside 2f dead servers never writes, though both are replaced |
| [2807](2807-a-guests-reads-stop-while-the-manager-misses-two-servers.md) | A guest's reads stop when its reader leaves while the manager is cut off from two servers |
| [2820](2820-back-ups-restores-and-migrations-left-no-audit-line.md) | Back-ups, restores and migrations left no audit line |
| [2821](2821-a-killed-import-leaves-half-an-image-in-an-existing-volume.md) | A killed import leaves half an image in an existing volume |
| [2822](2822-a-name-was-confirmed-for-a-deleted-namesake.md) | A name was confirmed for a deleted namesake |
| [2823](2823-an-old-volume-that-stalls-holds-up-the-upgrade.md) | An old volume that stalls holds up the upgrade |
| [2824](2824-a-restore-just-after-a-change-of-key-takes-the-guests-disks.md) | A restore just after a change of key takes the guests' disks |
| [2840](2840-a-write-of-a-block-lands-beneath-one-of-its-sectors.md) | A write of a block lands beneath one of its sectors |
| [2841](2841-a-killed-sharers-write-outlived-its-rate-limit.md) | A killed sharer's write waited for its rate limit, and undid a survivor's |
| [2842](2842-a-dead-sharers-20-s-did-not-run-in-its-rate-limit.md) | A dead sharer's 20 s did not run while its writes waited for the rate limit |
| [2843](2843-a-look-during-a-short-wait-gave-a-sharer-eio.md) | A look at a sharer's URI during a short wait gave its guest EIO |
| [2844](2844-a-powered-off-sharers-write-landed-after-a-short-wait.md) | A powered-off sharer's write landed when a short wait ended |
| [2845](2845-a-long-write-gives-a-tcp-sharer-eio.md) | A long write gives a TCP sharer EIO |
| [2846](2846-a-clean-restart-gave-eio-to-throttled-writes.md) | A clean restart gave EIO to a sharer's writes that waited for the rate limit |
| [2847](2847-a-dead-sharers-long-write-went-on-behind-a-proxy.md) | A dead sharer's long write went on behind a proxy |
| [2848](2848-a-dead-sharers-write-waited-behind-its-old-connection.md) | A dead sharer's write waited behind its old connection |
| [2849](2849-old-input-counted-as-a-sign-of-life.md) | Old input counted as a sign of life |
| [2850](2850-a-restarted-guest-got-eio-where-it-had-read.md) | A restarted guest got EIO where it had just read |
| [2851](2851-a-suspended-entry-in-a-cut-link-undid-a-survivors-write.md) | A suspended entry in a cut link undid a survivor's write |
| [2852](2852-a-rate-limit-gives-a-tcp-sharer-eio.md) | A rate limit gives a TCP sharer EIO |
| [2860](2860-a-change-of-key-undid-the-operators-chgrp.md) | A change of key undid the operator's `chgrp` |
| [2861](2861-an-export-changed-its-files-owner-and-mode.md) | An export changed its file's owner and mode |
| [2862](2862-an-export-to-the-standard-output-was-not-sparse.md) | An export to the standard output was not sparse |
| [2863](2863-a-key-file-with-spaces-passed-for-another-releases.md) | A key file with spaces passed for another release's |
| [2864](2864-the-packages-pages-linked-to-files-that-it-lacks.md) | The package's pages linked to files that it lacks |
| [2865](2865-a-deleted-snapshot-counted-towards-the-limit.md) | A deleted snapshot counted towards the limit |
| [2866](2866-a-flattenings-progress-fell-to-zero-on-another-host.md) | A flattening's progress fell to zero on another host |
| [2867](2867-the-hint-for-a-full-etcd-named-a-command-that-fails.md) | The hint for a full etcd named a command that fails |
| [2868](2868-qemu-refused-the-uri-that-attach-prints.md) | QEMU refused the URI that `attach` prints |
| [2869](2869-upgrading-did-not-say-how-a-host-runs-both-gateways.md) | UPGRADING did not say how a host runs both gateways |
| [2870](2870-a-scrub-repeats-old-findings.md) | A scrub repeats old findings |
| [2871](2871-servers-waited-for-a-manager-that-had-died.md) | Servers waited for a manager that had died |
| [2872](2872-a-slow-server-did-not-get-in-sync.md) | A slow server did not get in sync |
| [2873](2873-a-liar-took-a-name-for-good.md) | A liar took a name for good |
| [2874](2874-an-entry-that-is-sent-on-undoes-a-survivors-write.md) | The entry of a sharer that died unseen undoes a survivor's write |
| [2875](2875-a-server-is-removed-behind-a-host-that-has-just-opened.md) | A server is removed behind a host that has just opened a snapshot |
| [2876](2876-csi-sanity-missed-its-own-connection.md) | csi-sanity missed its own connection |
| [2877](2877-can-stop-said-yes-beside-a-full-small-server.md) | `can-stop` said yes beside a full small server |
| [2878](2878-a-killed-copy-could-not-be-run-again-at-once.md) | A killed copy could not be run again at once |
| [2879](2879-a-scrub-forgets-damage-after-a-servers-restart.md) | A scrub forgets damage after a server's restart |
| [2880](2880-an-expected-failure-held-by-chance.md) | An expected failure held by chance |
| [2881](2881-a-failed-limit-that-was-taken-back-returned-in-a-restore.md) | A failed limit that was taken back returned in a restore |
| [2882](2882-a-rollback-just-after-2f-servers-hang-leaves-its-volume-unreadable.md) | A rollback just after 2f servers hang leaves its volume unreadable |
| [2883](2883-a-grown-volume-gets-enospc-beside-empty-servers-after-a-restart.md) | A grown volume gets ENOSPC beside empty servers after a restart |
| [2884](2884-a-back-up-of-a-stopped-guest-ends-its-refusal.md) | A back-up of a stopped guest ends its refusal |
| [2885](2885-what-the-fixes-have-cost.md) | What the fixes have cost |
| [2886](2886-sharers-wait-for-a-manager-that-dies-during-a-close.md) | Sharers wait for a manager that dies during a close |
| [2890](2890-a-busy-guest-starves-a-large-read.md) | A busy guest starves a large read |
| [2891](2891-a-near-sharer-starves-a-distant-one.md) | A near sharer starves a distant one |
| [2900](2900-the-promises-after-the-last-fix.md) | The promises after the last fix |
| [3000](3000-the-mode-follows-the-attachment.md) | The mode follows the attachment |
| [3020](3020-a-shared-write-announces-itself.md) | A shared write announces itself |
| [3040](3040-a-write-in-doubt-shuts-its-client-out.md) | A write in doubt shuts its client out |
| [3041](3041-plain-tcp-needs-the-admins-word.md) | Plain TCP needs the admin's word |
| [3042](3042-one-process-writes-an-exclusive-volume.md) | One process writes an exclusive volume |
| [3060](3060-a-difference-carries-its-checksum-and-origin.md) | A difference carries its checksum and its origin |
| [3061](3061-an-import-marks-its-volume-with-a-snapshot.md) | An import marks its volume with a snapshot |
| [3062](3062-frozen-and-retired-groups.md) | Frozen and retired groups |
| [3063](3063-a-deleted-volumes-data-is-billed-to-its-clones.md) | A deleted volume's data is billed to its clones |
| [3064](3064-metrics-of-single-volumes-need-a-token.md) | The metrics of single volumes need a token |
| [3065](3065-commands-take-an-id-beside-the-name.md) | Commands take an id beside the name |
| [3080](3080-the-simulator-runs-the-real-manager.md) | The simulator runs the real manager |
| [3081](3081-a-restored-managers-old-group-loses-writes.md) | A restored manager's old record of a group loses writes |
| [3082](3082-the-simulator-runs-the-real-store.md) | The simulator runs the real store |
| [3100](3100-volumes-are-encrypted-where-bytes-meet-servers.md) | Volumes are encrypted where their bytes meet the servers |
| [3101](3101-a-record-keeps-the-bytes-it-was-signed-with.md) | A record keeps the bytes that it was signed with |
| [3102](3102-when-a-host-gets-a-key.md) | When a host gets a key |
| [3120](3120-logs-are-retired-a-few-at-a-time.md) | Logs are retired a few at a time |
| [3121](3121-a-stuck-volume-waits-for-the-watch.md) | A stuck volume waits for the watch |
| [3122](3122-a-report-looks-only-at-changed-volumes.md) | A report looks only at changed volumes |
| [3123](3123-an-empty-volume-goes-near-its-holder.md) | An empty volume goes near its holder |
| [3140](3140-a-panic-fails-its-case.md) | A panic fails its case, and CI skips nothing |
| [3141](3141-a-disk-for-each-case.md) | A disk for each case, and why not yet cores |
| [3142](3142-races-became-stories.md) | Expected failures that passed either way became stories |
| [3160](3160-a-providers-load.md) | A provider's load, and what encryption and announcements cost |
| [3161](3161-where-a-fleets-time-goes.md) | Where a fleet's time goes |
| [3200](3200-an-interrupted-import-left-an-empty-volume-unmarked.md) | An interrupted import left an empty volume unmarked |
| [3220](3220-two-ways-to-take-an-unread-reply-for-read.md) | Two ways to take an unread reply for read |
| [3221](3221-a-write-was-stored-without-its-note.md) | A write was stored without its note |
| [3222](3222-which-old-scripts-of-lost-writes-can-still-fail.md) | Which old scripts of lost writes can still fail |
| [3223](3223-a-short-cut-can-shut-a-sharer-out.md) | A short cut can shut a sharer out |
| [3240](3240-a-restored-manager-replaces-a-member-twice-and-loses-a-write.md) | A restored manager replaces a member a second time, and a write is lost |
| [3241](3241-two-managers-of-one-millisecond-fork-a-volume.md) | Two managers of one millisecond fork a volume |
| [3242](3242-a-detached-program-waits-for-a-restored-manager.md) | A detached program waits for a restored manager |
| [3260](3260-how-groups-records-could-be-kept-from-forking.md) | How groups' records could be kept from forking |
| [3261](3261-a-term-is-promised-to-one-process.md) | A term is promised to one process |
| [3300](3300-a-groups-members-decide-its-records.md) | A group's members decide its records |
| [3301](3301-a-managers-late-request-ends-its-own-term.md) | A manager's late request ends its own term |
| [3320](3320-a-restart-retires-nothing.md) | A restart retires nothing |
| [3321](3321-a-commit-changes-a-seat.md) | A commit changes a seat |
| [3340](3340-neighbouring-releases-work-together.md) | Neighbouring releases work together |
| [3341](3341-a-gateway-hands-its-connections-to-its-successor.md) | A gateway hands its connections to its successor |
| [3360](3360-one-rule-says-who-may-be-refused-room.md) | One rule says who may be refused room |
| [3361](3361-spare-space-is-lent-by-copies.md) | Spare space is lent by copies |
| [3362](3362-a-recovering-manager-refused-a-sharer-by-silence.md) | A recovering manager's answer passed for a refusal |
| [3380](3380-what-slow-writes-wait-for.md) | What slow writes wait for |
| [3381](3381-the-cleaner-copies-while-it-commits.md) | The cleaner copies while it commits, and paces only a guest that has outrun it |
| [3382](3382-a-census-in-step-with-its-volume.md) | A census in step with its volume |
| [3400](3400-what-a-gateways-worker-spends-its-time-on.md) | What a gateway's worker spends its time on |
| [3401](3401-a-crew-of-threads-runs-a-workers-errands.md) | A crew of threads runs a worker's errands |
| [3420](3420-the-default-code-follows-the-cluster.md) | The default code follows the cluster |
| [3421](3421-where-a-servers-time-goes.md) | Where a server's time goes, and why its journal has a tail |
| [3422](3422-a-server-takes-bulk-data-on-its-workers.md) | A server takes bulk data on its workers, and copies it no more |
| [3423](3423-the-package-is-optimised-by-a-profile.md) | The package is optimised by a profile |
| [3440](3440-reminders-in-place-of-copies.md) | Reminders in place of copies |
| [3441](3441-what-a-write-and-a-small-read-cost.md) | What a write and a small read cost |
| [3442](3442-a-reads-own-get-counts-for-its-fence-check.md) | A read's own Get counts for its fence check |
| [3443](3443-a-deep-queues-writes-are-stored-once.md) | A deep queue's writes are stored once |
| [3444](3444-a-host-fetches-an-images-block-once.md) | A host fetches an image's block once |
| [3445](3445-a-sharer-waited-for-good-in-a-log-that-was-opened-again.md) | A sharer waited for good in a log that was opened again |
| [3460](3460-a-fleets-faults-after-the-window-and-the-watch.md) | A fleet's faults, after the window of demands and the quiet hosts |
| [3500](3500-seats-loans-and-threads-on-real-processes.md) | Seats, loans and threads on real processes |
| [3501](3501-a-full-server-may-not-get-a-rotten-part-back.md) | A full server may not get a rotten part back |
| [3540](3540-a-salvage-cannot-do-without-the-index.md) | A salvage cannot do without the index |
| [3541](3541-a-restart-spent-a-full-servers-last-room.md) | A restart spent a full server's last room |
| [3560](3560-the-tls-of-a-session-that-has-moved.md) | The TLS of a session that has moved |
| [3561](3561-a-small-request-stays-on-its-worker.md) | A small request stays on its worker, unless that has most of the load |
| [3562](3562-what-a-request-costs-on-its-host.md) | What a request costs on its host, and five ideas that gained nothing |
| [3563](3563-a-read-goes-round-a-paused-server-at-once.md) | A read can go round a paused server at once |
| [3580](3580-a-put-waits-for-one-sync.md) | A Put waits for one sync |
| [3581](3581-what-the-disk-and-the-loop-add-to-a-request.md) | What the disk and the loop add to a request |
| [3582](3582-a-crowded-cache-abridges-its-proofs.md) | A crowded cache abridges its proofs |
| [3583](3583-one-server-takes-2-gb-a-second.md) | One server takes 2 GB a second |
| [3600](3600-what-a-bursts-writes-waited-for.md) | What a burst's writes waited for |
| [3601](3601-room-for-a-burst-that-the-cleaner-cannot-match.md) | Room for a burst that the cleaner cannot match |
| [3620](3620-a-trim-of-whole-blocks-waits-for-room.md) | A trim of whole blocks waits for room, and does not fail |
| [3621](3621-what-a-stored-and-a-copied-byte-cost.md) | What a stored and a copied byte cost |
| [3622](3622-one-reserve-for-all-bursts.md) | One reserve for all bursts |
| [3623](3623-copies-at-a-steady-state.md) | Copies at a steady state |
| [3624](3624-the-codes-on-the-same-disks.md) | The codes on the same disks |
| [3640](3640-a-claim-opens-the-volume.md) | A claim opens the volume |
| [3641](3641-a-fleets-commit-timer.md) | A fleet's timer of commits |
| [3642](3642-a-window-of-repairs-by-the-servers.md) | The window of repairs goes by the number of servers |
| [3643](3643-the-full-counts-come-back.md) | The full counts at the default code |
| [3644](3644-the-rest-of-a-hosts-restart.md) | The rest of a fleet's restart |
| [3660](3660-a-report-comes-in-pages.md) | A report comes in pages |
| [3661](3661-deadlines-slow-down-under-load.md) | Deadlines slow down under load |
| [3662](3662-the-managers-work-follows-what-changes.md) | The manager's work follows what changes |
| [3663](3663-a-standby-gets-ready-during-the-lease.md) | A standby gets ready during the lease |
| [3664](3664-ten-minutes-without-a-manager-on-real-processes.md) | Ten minutes without a manager, on real processes |
| [3665](3665-why-a-volume-with-data-stays-where-it-is.md) | Why a volume with data stays where it is |
| [3680](3680-clones-without-end.md) | Clones without end |
| [3681](3681-a-trash-for-deleted-volumes.md) | A trash for deleted volumes |
| [3682](3682-snapshots-of-several-volumes.md) | Snapshots of several volumes at one point |
| [3683](3683-bursts-public-images-and-each-volumes-latency.md) | Bursts, public images and each volume's latency |
| [3700](3700-a-busy-files-size-is-pushed-to-the-kernel.md) | A busy claim's size is pushed to the kernel |
| [3701](3701-the-benchmark-after-the-crew-and-the-loans.md) | The benchmark and the profile after the crew and the loans |
| [3702](3702-back-ups-are-chains-of-sealed-differences.md) | Back-ups are chains of sealed differences |
| [3703](3703-the-benchmark-after-the-pace-and-the-one-sync.md) | The benchmark after the pace and the one sync |
| [3740](3740-puts-the-trash-sets-and-back-ups-on-real-processes.md) | Puts, the trash, sets and back-ups on real processes |
| [3760](3760-a-twin-that-is-paused-before-its-claim.md) | A twin that is paused before its claim is the later process |
| [3780](3780-the-fuzz-test-of-tls-failed-by-chance.md) | The fuzz test of TLS failed by chance |
| [3781](3781-a-fuzz-target-for-the-records-of-links.md) | A fuzz target for the records of links |
| [3782](3782-a-search-for-other-tests-that-fail-by-chance.md) | A search for other tests that fail by chance |
| [3800](3800-the-full-counts-again.md) | The full counts again |
| [3801](3801-the-managers-turns-in-a-fleet.md) | The manager's turns in a fleet |
| [3820](3820-a-quiet-volume-passes-the-streams.md) | A quiet volume passes the streams |
| [3821](3821-a-probe-of-two-bytes.md) | A probe of two bytes, and a trim that still fails |
| [3822](3822-what-a-providers-reads-wait-for.md) | What a provider's reads wait for |
| [3840](3840-the-figures-of-0-3-0.md) | The figures of 0.3.0, and a floor beside them |
| [3841](3841-vitastor-in-turns-with-0-3.md) | Vitastor in turns with 0.3 |
| [3842](3842-every-interface-at-two-codes.md) | Every interface, at two codes |
| [3860](3860-the-promises-of-0-3-0.md) | The promises of 0.3.0, and what a fleet's timer does to one |
| [3861](3861-what-had-decayed-in-the-check-of-the-promises.md) | What had decayed in the check of the promises |
| [3862](3862-the-promises-on-the-last-build.md) | The promises on the last build |
| [3880](3880-a-slip-in-a-schedule-pruned-the-back-ups.md) | A slip in a schedule would have pruned the back-ups |
| [3881](3881-a-newcomer-follows-the-manual.md) | A newcomer follows the manual |
| [3882](3882-the-package-and-its-units.md) | The package and its units, without systemd |
| [3883](3883-where-a-back-ups-cpu-goes.md) | Where a back-up's CPU goes |
| [3900](3900-the-labs-checks-on-the-last-build.md) | The lab's checks on the last build |
| [3920](3920-what-the-quiet-volumes-gain-costs.md) | What the quiet volume's gain costs busy ones |
| [4000](4000-a-group-signs-with-at-most-f-changed-disks.md) | A group signs with at most f changed disks |
| [4001](4001-a-blank-disk-with-parts-passed-for-a-used-one.md) | A blank disk with parts passed for a used one |
| [4002](4002-disks-that-were-unmounted-in-turn-lost-writes.md) | Disks that were unmounted in turn lost writes |
| [4003](4003-old-disks-signed-for-writes.md) | Old disks signed for writes |
| [4004](4004-a-timer-admitted-blank-disks.md) | A timer admitted blank disks |
| [4005](4005-passing-read-errors-destroyed-sound-data.md) | Passing read errors destroyed sound data |
| [4006](4006-a-swapped-disk-lacked-the-servers-small-files.md) | A swapped disk lacked the server's small files |
| [4040](4040-a-restore-revived-a-cancelled-removal.md) | A restore revived a cancelled removal, and a write was lost |
| [4041](4041-the-manager-destroys-only-on-proof.md) | The manager destroys only on proof |
| [4042](4042-a-restore-destroyed-snapshots-of-a-set.md) | A restore destroyed confirmed snapshots of a set |
| [4043](4043-a-restore-beside-a-dead-server-purged-the-trash.md) | A restore beside one dead server purged the trash |
| [4044](4044-one-nodes-word-purged-the-trash.md) | One server's word, or one host's, purged the trash |
| [4045](4045-giving-up-running-servers-purged-the-trash.md) | Giving up running servers purged the trash |
| [4046](4046-a-wrong-clock-or-a-restored-limit-purged-the-trash.md) | A wrong clock, or a restored limit, purged the trash |
| [4047](4047-a-tenants-deletions-purged-anothers-trash.md) | A tenant's deletions purged another's trash |
| [4048](4048-a-deleted-parent-was-purged-for-nothing.md) | A deleted parent was purged for space that its clone kept |
| [4049](4049-deleted-clones-stopped-a-volumes-snapshots.md) | Deleted clones stopped a volume's snapshots for a day |
| [4050](4050-a-purge-by-name-took-the-wrong-namesake.md) | A purge by name took the wrong namesake |
| [4051](4051-a-rollback-hit-another-volume-than-it-asked-about.md) | `snap rollback` and `snap rm` hit another volume than they asked about |
| [4052](4052-a-repeated-set-was-done-already-and-never-taken.md) | A repeated set was "done already", and was never taken |
| [4053](4053-guests-got-enospc-from-empty-disks-after-a-restore.md) | Guests got ENOSPC from empty disks after a restore |
| [4054](4054-a-restore-left-half-a-set.md) | A restore left half a set |
| [4055](4055-a-clone-by-id-got-another-volumes-data.md) | A clone by id got another volume's data |
| [4056](4056-a-snapshot-named-like-a-back-ups-was-destroyed.md) | A snapshot that was named like a back-up's was destroyed on full disks |
| [4057](4057-two-limits-side-by-side-lost-one.md) | Two `volume limit` side by side lost one limit |
| [4058](4058-a-restore-revoked-a-server-again.md) | A restore revoked a server again |
| [4059](4059-a-restore-gave-up-a-server-that-was-down.md) | A restore gave up a server that was only down |
| [4060](4060-a-revocation-threw-a-needed-column-away.md) | A plain `revoke` threw the last needed column away |
| [4061](4061-a-notice-outlived-its-wish.md) | A notice outlived its wish |
| [4080](4080-only-sealed-objects-condemn.md) | Only sealed objects condemn a back-up |
| [4081](4081-one-wrong-reply-had-kept-back-ups-pruned.md) | One wrong reply had kept back-ups pruned |
| [4082](4082-increments-succeeded-on-a-hollow-chain.md) | Increments succeeded on a hollow chain |
| [4083](4083-a-failed-rival-took-the-winners-place.md) | A failed rival took the winner's place |
| [4084](4084-a-deletion-emptied-a-newer-back-up.md) | A deletion emptied a newer back-up |
| [4085](4085-delete-former-broke-the-present-chain.md) | `delete --former` broke the present volume's chain |
| [4086](4086-a-clock-that-was-ahead-pruned-all.md) | A clock that was ahead once pruned all older back-ups |
| [4087](4087-a-tenant-had-its-back-ups-pruned.md) | A tenant's token had all its back-ups pruned |
| [4088](4088-one-stray-object-hid-later-back-ups.md) | One stray object hid all later back-ups |
| [4089](4089-a-restore-gave-a-namesake-or-an-older-back-up.md) | A restore gave a namesake, or an older back-up |
| [4090](4090-a-buckets-reply-crashed-the-service.md) | A bucket's reply crashed the service, or took all its memory |
| [4091](4091-the-schedule-kept-plain-blocks.md) | The schedule kept a converted volume's plain blocks |
| [4092](4092-a-tenant-passed-its-quota-through-back-ups.md) | A tenant passed its quota through the back-ups' snapshots |
| [4093](4093-back-ups-stopped-in-silence.md) | Back-ups stopped in silence |
| [4094](4094-two-buckets-got-only-full-back-ups.md) | Two buckets with one secret got only full back-ups |
| [4095](4095-volumes-that-were-down-stopped-all-back-ups.md) | A few volumes that were down stopped all back-ups |
| [4096](4096-no-back-up-ended-on-a-slow-link.md) | No back-up ended on a slow link |
| [4097](4097-a-second-bucket-stopped-the-schedule.md) | Back-ups to a second bucket stopped the scheduled ones |
| [4120](4120-a-readers-reads-starved-each-other.md) | A reader's reads starved each other |
| [4121](4121-a-flattened-clones-writes-hung.md) | A flattened clone's writes hung |
| [4122](4122-lost-requests-were-sent-again-at-a-trickle.md) | Lost requests were sent again at a trickle |
| [4123](4123-a-link-delivers-or-says-so.md) | A link delivers an awaited request, or says that it may not have |
| [4124](4124-a-large-read-never-ended.md) | A large read never ended |
| [4125](4125-a-near-reader-starves-a-distant-one.md) | A near reader starves a distant one |
| [4126](4126-a-simulated-host-did-not-claim-its-takeover.md) | A simulated host did not claim its takeover |
| [4140](4140-a-small-write-kept-its-whole-block.md) | A small write kept its whole block |
| [4141](4141-copies-were-in-no-budget.md) | Copies were in no budget |
| [4142](4142-copies-pass-the-memory-limit-in-an-outage.md) | Copies pass the memory limit in an outage, and hold up healthy volumes |
| [4160](4160-a-new-standby-hid-an-old-leader.md) | A new standby hid an old leader from all new nodes |
| [4161](4161-how-a-message-grows-in-format-12.md) | How a message grows in format 12 |
| [4162](4162-a-lying-reader-took-the-holders-disk.md) | A lying reader took the holder's disk |
| [4163](4163-a-token-outlived-the-key-that-it-came-from.md) | A token outlived the key that it came from |
| [4164](4164-a-public-image-gave-away-what-it-had-erased.md) | A public image gave away what it had erased |
| [4165](4165-cluster-restart-said-more-than-it-had-done.md) | `cluster restart` said more than it had done |
| [4166](4166-a-standby-hid-a-mismatch.md) | A standby hid that the releases do not match |
| [4167](4167-the-status-overlooked-gateways-of-another-release.md) | The status overlooked gateways of another release |
| [4200](4200-a-failed-overwrite-left-an-empty-volume.md) | A failed `import --overwrite` left an empty volume that guests got |
| [4201](4201-a-pipe-that-failed-was-imported.md) | A pipe that failed was imported as a shorter image |
| [4202](4202-a-twin-took-the-disk-after-a-restart.md) | After a gateway's restart, a guest that was started twice took the disk |
| [4203](4203-an-ended-logs-entries-came-back.md) | After rot in a journal, an ended log's entries came back |
| [4204](4204-a-deleted-data-file-passed-a-scrub.md) | A deleted data file passed a scrub |
| [4205](4205-a-tunnel-before-a-false-setting.md) | A tunnel lands a late write on a newer one, if the gateway is told that there is none |
| [4206](4206-a-refused-difference-grew-its-volume.md) | A refused difference grew its volume |
| [4207](4207-the-fence-agent-called-a-writing-node-off.md) | The fence agent called a node off that still wrote |
| [4208](4208-an-overwrite-destroyed-its-volume-and-found-no-room.md) | An overwrite destroyed its volume, and then found no room |
| [4209](4209-a-certificate-for-etcd-crashed-the-manager.md) | A certificate for etcd passed `config check`, and crashed the manager |
| [4210](4210-an-images-copy-purged-the-trash.md) | The copy of a public image purged the trash, and filled the disks |
| [4211](4211-going-back-left-sharers-with-the-keeper.md) | Going back to 0.3.0 left sharers hanging in the keeper |
| [4212](4212-a-stale-note-refused-the-only-guest.md) | A stale note of the writer refused the only guest |
| [4213](4213-a-cut-pipe-of-a-fat-disk-was-imported.md) | A cut pipe of a FAT disk was still imported |
| [4214](4214-an-outage-that-ended-in-a-start-cut-the-journal.md) | An outage of reads that ended during a start cut the journal |
| [4215](4215-what-the-fixes-of-release-0-4-cost.md) | What the fixes since 0.3.0 cost on the data path |
| [4220](4220-a-dead-standbys-write.md) | A dead standby's write took the disk from the running guest |
| [4221](4221-a-sharers-goodbye.md) | A sharer that said goodbye was shut out |
| [4222](4222-a-restart-between-two-pieces.md) | A clean restart between two pieces of a sharer's write |
| [4223](4223-a-detached-mount.md) | A new pod got a detached mount |
| [4224](4224-a-late-detach.md) | A late detach ended a later attachment |
| [4225](4225-pods-behind-their-idle-connections.md) | Pods hung behind their own idle connections |
| [4240](4240-two-lies-minutes-apart-lost-a-write-in-a-fleet.md) | Two lies minutes apart lost a write in a fleet |
| [4241](4241-a-salvage-left-committed-data-unreadable.md) | A salvage left committed data unreadable |
| [4242](4242-a-former-host-read-old-data-after-a-salvage.md) | A former host read old data after a salvage |
| [4243](4243-a-correct-gateway-was-accused-after-a-change-of-seats.md) | A correct gateway was accused after a change of seats |
| [4260](4260-a-liars-root-read-otherwise-in-a-clone.md) | A liar's block was an error in a snapshot, and zeros in its clone |
| [4261](4261-a-difference-kept-what-a-liar-had-dropped.md) | A difference kept blocks that its snapshot had lost |
| [4262](4262-a-snapshot-kept-what-was-just-trimmed.md) | A snapshot just after a large trim kept all the trimmed parts |
| [4280](4280-a-restore-after-a-deletion-took-an-older-back-up.md) | A restore after a deletion or a renaming took an older back-up |
| [4281](4281-a-volume-stayed-without-a-back-up-beside-a-namesake.md) | A volume stayed without a back-up beside a namesake |
| [4282](4282-an-outage-made-the-service-open-all-volumes-at-once.md) | An outage made the service open all volumes at once |
| [4283](4283-a-killed-deletion-could-not-be-repeated.md) | A killed deletion of one volume's back-ups could not be repeated |
| [4284](4284-a-killed-first-back-up-left-its-pieces-for-good.md) | A killed first back-up left its pieces for good |
| [4300](4300-a-standbys-half-close-was-taken-for-its-death.md) | A standby's half-close was taken for its death |
| [4301](4301-a-resize-hung-up-between-two-pieces-of-a-write.md) | A resize hung up between two pieces of a sharer's write |
| [4302](4302-parked-connections-were-lost-before-they-were-taken-up.md) | Parked connections were lost before they had been taken up |
| [4320](4320-old-disks-pass-beside-a-restored-manager.md) | Old disks pass beside a restored manager |
| [4321](4321-a-test-of-salvages-lost-its-stall.md) | A test of salvages lost its stall |
| [4340](4340-a-new-key-deadlocked-a-replacement.md) | A server with a new key deadlocked a replacement |
| [4341](4341-a-revocation-waits-for-a-replacement.md) | `revoke` of a server failed while one of its groups moved |
| [4342](4342-the-trash-kept-the-health-unavailable.md) | The trash kept the health `unavailable` |
| [4343](4343-the-trash-fills-a-tiny-server.md) | The trash fills a tiny server, and writes wait once another is down (open) |
| [4439](4439-a-lying-reader-keeps-dead-servers-from-being-replaced.md) | A lying reader keeps dead servers from being replaced |
| [4440](4440-a-lying-reader-keeps-every-revocation-unconfirmed.md) | A lying reader keeps every revocation unconfirmed |
| [4441](4441-a-lying-reader-has-a-shared-log-closed-in-a-loop.md) | A lying reader has a shared log closed in a loop |
| [4442](4442-a-lying-holder-is-never-deposed.md) | A lying holder is never deposed |
| [4443](4443-one-servers-word-shrinks-every-log.md) | One server's word shrinks every log |
| [4447](4447-a-serial-counts-other-tenants-volumes.md) | A serial counts other tenants' volumes |
| [4454](4454-a-steady-guest-stalls-minutes-early-without-a-manager.md) | A steady guest stalls minutes early without a manager |
| [4455](4455-busy-servers-get-correct-holders-deposed.md) | Busy servers get correct holders deposed |
| [4456](4456-no-manager-can-read-a-large-state-from-etcd.md) | No manager can read a large state from etcd |
| [4457](4457-a-clones-overwrites-get-enospc-on-full-disks.md) | A clone's overwrites get ENOSPC on full disks |
| [4458](4458-trims-hang-or-get-enospc-on-full-disks.md) | Trims hang or get ENOSPC on full disks |
| [4466](4466-a-short-pause-takes-a-sharers-disk.md) | A short pause takes a sharer's disk |
| [4468](4468-a-reload-fails-new-clients-of-volumes-that-have-moved.md) | A reload fails new clients of volumes that have moved |
| [4469](4469-a-resize-in-a-reload-tells-the-old-size.md) | A resize in a reload tells the old size |
| [4470](4470-reads-wait-behind-a-limit-on-writes.md) | Reads wait behind a limit on writes |
| [4471](4471-a-resize-hangs-a-client-that-is-sending.md) | A resize hangs a client that is sending |
| [4472](4472-a-write-stays-on-too-few-servers-while-the-health-is-ok.md) | A write stays on too few servers while the health is `ok` |
| [4473](4473-one-read-stops-a-guest-whose-host-has-lost-the-manager.md) | One read stops a guest whose host has lost the manager |
| [4474](4474-a-read-hangs-behind-a-commit-that-no-manager-signs.md) | A read hangs behind a commit that no manager signs |
| [4475](4475-a-set-just-after-two-servers-hang-stops-its-guests-reads.md) | A set just after two servers hang stops its guests' reads |
| [4480](4480-luks-cannot-be-made-on-a-shared-attachment.md) | LUKS cannot be made on a shared attachment |
| [4481](4481-can-stop-says-yes-beside-a-disk-that-hangs.md) | `can-stop` says yes beside a disk that hangs |
| [4482](4482-a-disk-that-hangs-again-and-again-raises-no-alert.md) | A disk that hangs again and again raises no alert |
| [4490](4490-the-alert-for-full-disks-fires-on-garbage.md) | The alert for full disks fires on garbage |
| [4492](4492-the-status-is-ok-with-no-standby-left.md) | The status is `ok` with no standby left |
| [4500](4500-an-idle-log-is-left-without-witnesses.md) | An idle log is left without witnesses |
| [4501](4501-a-reader-hangs-beside-2f-dead-servers-after-a-managers-restart.md) | A reader hangs beside 2f dead servers after a manager's restart |
| [4502](4502-a-shared-logs-leftover-rows-slept-until-a-restart.md) | A shared log's leftover rows slept until a restart |
| [4503](4503-a-token-outlives-its-maker-and-is-not-listed.md) | A token outlives its maker, and is not listed |
| [4504](4504-a-stale-note-of-parked-connections-shut-a-sharer-out.md) | A stale note of parked connections shut a sharer out |
| [4505](4505-a-late-detach-passes-a-restarted-manager.md) | A late detach passes a restarted manager |
| [4506](4506-a-repeated-overwrite-needs-room-for-three-images.md) | A repeated overwrite needs room for three images |
| [4507](4507-a-salvaged-index-is-read-but-never-rebuilt.md) | A salvaged index is read, but never rebuilt |
| [4508](4508-reads-hang-beside-three-dead-members-of-the-log.md) | Reads hang beside three dead members of the log |
| [4509](4509-leads-from-the-tests-of-the-fixes.md) | Leads from the tests of the fixes |
