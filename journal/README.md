# The journal

The journal has one entry for each key design decision. An entry gives the problem, the options with their measurements, the choice, and the guesses that turned out to be wrong. It
tells what was true when it was written, and is not updated afterwards. [The documentation](../docs/README.md) tells what is true now.

[The entries on the first engine](first-engine/README.md) have a folder of their own.

| entry | what it is about |
|---|---|
| [1490](1490-a-second-engine.md) | A second engine |
| [1491](1491-async-tasks-without-io.md) | The second engine's logic is `async`, on a driver that does no I/O |
| [1492](1492-a-log-names-its-members-runs.md) | A log names its members' runs |
| [1510](1510-the-seal-of-a-segment.md) | 1510. The seal of a segment |
| [1511](1511-going-round-a-late-server.md) | 1511. Going round a late server |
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
| [1540](1540-one-thread-owns-a-volume.md) | 1540. One thread owns a volume |
| [1545](1545-stories-catch-the-mutants-and-seeds-find-the-rest.md) | Stories catch the second engine's mutants, and seeds look for what nobody thought of |
| [1546](1546-a-later-term-and-a-later-disk-leave-a-mark.md) | A log refuses the terms before its own, and a new disk leaps past the lost one |
| [1550](1550-a-second-opinion-on-the-seals.md) | 1550. A second opinion on the seals |
| [1551](1551-the-lies-of-the-second-engine.md) | 1551. The lies of the second engine |
| [1555](1555-registers-by-sector.md) | A shared log keeps a register for each sector |
| [1556](1556-stamps-only-from-the-steward.md) | Stamps have a tree of their own, and only the steward's count |
| [1560](1560-the-second-engines-baseline.md) | The second engine's baseline |
| [1565](1565-the-first-check-of-the-second-engine.md) | 1565. The first check of the second engine |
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
| [1685](1685-a-second-reading-of-the-changed-checks.md) | 1685. A second reading of the changed checks |
| [1686](1686-stalls-that-the-long-checks-found.md) | Stalls that the long checks found |
| [1687](1687-two-stalls-among-fresh-seeds.md) | 1687. Two stalls among fresh seeds |
| [1690](1690-a-whole-tree-before-the-swap.md) | 1690. A whole tree before the swap |
| [1700](1700-freeing-litter-and-whole-large-blocks.md) | Freeing litter, and allocating large blocks whole |
| [1705](1705-the-last-findings-of-two-reviews.md) | The last findings of two reviews |
| [1710](1710-counting-what-snapshots-keep.md) | Counting what snapshots keep |
| [1711](1711-renewing-pinned-parts.md) | Renewing pinned parts |
| [1720](1720-clones-and-rollbacks.md) | Clones and rollbacks |
| [1730](1730-a-difference-compares-two-trees.md) | 1730. A difference compares two trees |
| [1731](1731-what-df-promises.md) | 1731. What `df` promises, and where a volume's figures come from |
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
| [1790](1790-the-swap.md) | 1790. The swap |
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
