# 1731. What `df` promises, and where a volume's figures come from

**Space** is read from each record: the catalogs' counts, which members vote on, and the root's count of live blocks, which is the holder's word. **I/O** comes with the gateways' reports of their traffic. The manager keeps only
rates, and the totals are in the gateways' metrics, where a change of leader does not reset them. With 30,000 empty volumes, at a load of 120, `df` took 0.30 s as `status` did, `volume list` 0.62 s, and a scrape of the manager 0.49 s for 4.5 MB.

**`df`** was compared with filling clusters of 96 MiB disks through two volumes, in MiB:

| estimate | 8 equal disks | 2 such disks and 4 of 160 MiB |
|---|--:|--:|
| written before ENOSPC | 356 to 389 | 291 |
| fill the groups that exist, and then make new ones of what is left | 296 | 296 |
| the better of that, and of new groups alone | 397 | 296 |
| **the same, less an eighth where groups differ in their servers** | 346 | 296 |

The first is too low in a young cluster, whose one group strands the other servers. The second takes all groups to fill alike. In fact four of the eight disks were full while one had 41 MiB left.
A wrong guess was that the other volume could still have used that space. An operator is harmed more by too high a figure, so the third is used. It falls to zero when the guests are refused.

**Found on the way.** At about 15,200 volumes on each of six servers, the manager reset every heartbeat's connection, and all servers counted as down. A heartbeat has about 70 bytes for each volume, and a request may have 1 MiB.
