# Power cuts of the slots, and a disk for each server

**The problem.** The slots and the close had met only simulated power cuts, and the benchmark only one disk that all servers share.

## The method

Eight virtual machines of 4 to 8 cores, with ext4: six for servers, one for the manager and the gateway, and one that keeps its power and
records. Clusters ran side by side, so that each cut hit them all. Each was 85% full, with a cache of 1/64, at 4+2, and had four volumes:
two exclusive, one shared, and one with 64 KiB blocks. `load --spread` ran throughout beside a hot-spot `load`, and everything was read after each cut.

These machines' cuts drop what the page cache has not synced. They spare direct writes, and tear no page. So:

| cluster | data | journal | a clean run shows |
|---|--:|--:|---|
| direct | 256 MiB | 1.3 MiB | that the store as shipped recovers, and the protocol with it. It says nothing of syncs |
| buffered, by `lab/audit/buffered.c` | 256 MiB | 1.3 MiB | that every sync is there, and in order. It is the store's own path on a file system without `O_DIRECT` |
| buffered | 2 GiB | 11 MiB | the same, with far more extents than the cache can lease |

Torn sectors, and disks that reorder or lie, are left to the store's fake disk.

**The test can fail.** Two more buffered clusters had a preloaded library take out all syncs, or only those of the cells. Neither survived its
first cut of all servers: `status` said `unavailable`, and `load` failed with calls that never ended. The second counted about 18,000 damaged
blocks on each server. Neither gave a wrong answer, so `check` alone would have passed both.

## The cuts

| pass | cuts | of one server | of two or three | of the gateway, with up to three | of all six | of all six and the gateway | records | slowest call, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| first | 36 | 11 | 2 | 2 | 10 | 11 | 14.6 million | 33 |
| its first 26 again, after the fix below | 26 | 11 | | | 8 | 7 | 16.3 million | 12 |
| with quick writes | 19 | | | 2 | 1 | 16 | 10.9 million | 10 |

**No acknowledged write was lost,** no answer was wrong, and no call got an error. Every server listened again within 0.11 s of its start, and none
counted a damaged block, also in a scrub at the end. In the first and last passes everything was then read without two servers, and three cuts came
within 5 s, during the recovery. Three of the first had the disks capped at 1,500 operations a second. In the last, a third to three fifths of the writes were quick.

## What failed: a restart of the whole group

In the first pass no write was lost, but one reading of the 2 GiB did not end in its 120 s. After each cut of all servers, calls nearly stopped
for 10 to 20 s, and the next cut often came sooner. With the log, which had its records in memory, they had resumed in a second.

A restarted member mends an extent as soon as a client asks for it, and a load that is spread asks for all. Each mend has five peers read
the extent's records, 1.2 MB, two extents at a time. Three things turned that queue into a collapse:

- Five peers asked for the same extent, at different places in the queue. By the next one's turn its lease was gone, and it was read again.
- A mend that had its listings needed the member's own records, and went to the back of that queue. So each group ended one mend for each pass through it.
- Meanwhile that mend asked all peers again every 0.3 s, and after 3 s threw their answers away.

Now one read serves all who wait for an extent, the member takes turns with the requests, and a mend that waits only for its own disk does not age.
Our first guess was wrong: that restarted members would not vouch for a fence until their survey had passed it. Only a newcomer withholds that.

On one cluster of 2 GiB alone, in four further cuts of all six, with the two builds in turn and the power off for a second:

| | before | after |
|---|--:|--:|
| slowest call, s | 12.3, 18.6 | 5.9, 5.2 |
| from the start until whole, s | 12, 15 | 4.2, 4.4 |

The three changes were not measured apart. The pause still grows with the number of extents that clients touch at once, since each costs every member a megabyte of reading.
With the same cuts and load as at first, the longest reading of the 2 GiB then took 66 s.

## What was seen, and is not mended

All of it was on the clusters of 256 MiB, whose disks had 13 MB to spare, under a load that the machines could not keep up with.

- **One server can stay behind for as long as the load lasts.** Three times a server was `rebuilding` for up to four minutes, twice beginning two minutes
  after the last cut. Two became whole about 20 s after the load had ended; the third was stopped half a minute after it, still rebuilding. Such a server got every Prepare but
  held hardly a pending version, so we take it that its queue of waiting writes was always full. Writers wait for five servers, and nothing slows them for the sixth.
- A server that was behind called itself full for a moment, several times. In one such spell a cut of another server held writes up for 12 s. The cause was not isolated.
- Servers warn that the gateway "wrote under a grant that was revoked" when the steward closes the shared volume's generation. It is honest.

## A disk for each server

[The figures](../docs/PERFORMANCE.md#a-disk-for-each-server) are from seven other machines, and from before quick writes. They say more about the network than about the store: its
tunnels carry a fraction of what one of the disks can read. The first of the three runs was of a slightly older build.

A third run of Ceph, the first in time, stopped answering just after ageing, with every OSD alive. We suspect that one had filled its 6 GiB, but did not keep the
evidence. With 12 GiB each it did not recur, so Ceph's disks were a third full where ours were at 85%.
