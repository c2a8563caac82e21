# Collecting by manifests, and keeping out of the tail

**Problem.** Space came back only after a walk of the whole index, which is 200 to 350 GB on a full server. And collection
came in waves: it waited until garbage equalled what was live, copied out of every half-dead segment at twice the rate of
the writes, and then removed files. On a file system mounted with `discard`, each removal of 16 MiB stopped the disk for 7
to 11 ms.

**What the disk allows.** Six writers of 48 KiB with `O_DSYNC` (fio, 400 MB/s in all, no Stonework) have a p99.9 of 3.6 to
5.3 ms, and a write needs two syncs. Into space that is only allocated the median is 0.73 ms, not 0.46. Flat out the disk
takes 990 MB/s, and the main load at 20,000 a second sent it 920.

**Manifests.** Each segment has a list of the pages that ever pointed into it, saved by checkpoints and completed by the
replay. A pass condemns the emptiest segments and visits only those pages. If a manifest is damaged, or the count of live
bytes says that something is left, it walks everything as before; so a segment needs two witnesses to be given up, except
while the counts are known to be too high. A removed extent's pages are read in the background to correct the counts, and
only a crash in the middle of that, or a lost page, calls for a census of the whole index.

Small writes all over a large store put every piece of a segment in a page of its own. Then a pass takes enough segments to
gain 2 KB for each page that it visits: at worst 3% of the store, with a walk of the whole index, as before.

**Evenly.** A pass gains a quarter of the allowed garbage, at a pace that its plan works out, and its segments wait for a
checkpoint that is due anyway. A checkpoint's pages are spread over a second. A busy store writes over collected files,
and sheds a surplus 1 MiB at a time. New segments are zeroed only while frames are under 16 KiB, where it was 128.

The main load on six servers, 2 GiB overwritten thrice, no liar, on an idle AMD EPYC VM. `57a4da9` is before, and `c2d7f45`
after, which also lets a surge pass before background work goes on (`a8a6fd7`). Three runs each, in turn; the median, and
the worst.

| | before | after |
|---|---|---|
| 20,000 a second: read and write p99.9, ms | 25.0 (47.2), 61.6 (184) | 15.2 (18.4), 38.6 (42.5) |
| then 15,000 | 9.6 (14.2), 23.2 (30.7) | 8.6 (9.9), 18.3 (18.8) |
| then 10,000 | 10.5 (19.3), 32.1 (46.5) | 5.6 (7.9), 12.1 (13.1) |
| written in those three steps, MiB | 7,387 (7,429) | 5,744 (5,752) |
| discarded, MiB | 1,598 (1,699) | 3 (3) |
| I/Os per CPU-second at 20,000 | 2,804 (2,802) | 2,804 (2,772) |

With small caches, on other machines of the kind, 6,000 a second went from 19 to 53 and 58 to 128 ms (three runs) to 7.3 and
10.4 (one run), and the rate flat out from between 10,600 and 12,700 to 16,200.

**The bounds are still missed at 20,000.** There the servers' loops are saturated in each surge, on tmpfs too. At 10,000, a
build with no collection and no checkpoints at all gave 4.7 and 10.0 ms in its first step, so there is little left for the
store to gain. (Its later steps were far worse, up to a second; we suppose that this disk is slow to give space that was never used.)
Once settled, the files take 1.68 times the user's data with 4 KiB blocks and 1.53 with 64 KiB, as before. Before that they
take 4.9 times, where it was 4.3, since collected files are kept.

**Not chosen.** More garbage would mean less copying: at equal shares the collector copies 0.45 bytes for each one that
the journal takes, and checkpoints write 0.15. But the files already take 4.9 times the user's data under this load, and a
real server has no such room.

**Wrong guesses.**
- A pass took one step in each turn of the loop, and now has more steps. The test with thousands of writes in a turn fell
  behind, so a turn that has taken much gives the background more rounds.
- What the collector copied counted against the room for new data, so a pass on a nearly full disk made it full. It now
  comes out of the reserve, which is there for that.
- We took a quiet writer's p99 of 18 to 35 ms, some seconds after a fill, for discards. A store in any use now keeps up to
  twice what is live, and sheds at 25 MB/s. With nothing discarded, 2 rows in 12 still had 11 to 13 ms, about when all six
  servers zeroed new segments. But with pauses in the zeroing, 3 rows in 12 had 13 to 45 ms, so that was not kept, and the
  cause is not known.

**Checked** by the power cuts on the fake disk, which now also hold every pointer against its manifest and its count after
each start: 9,000 cuts found no fault. Not listing a moved piece, and removing an extent without writing the chapter that a
checkpoint still wants, each made that test fail at once.
