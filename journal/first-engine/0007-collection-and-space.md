# Collection, and counting every byte

**Problem.** At 4+2 a 4 KiB block gives each server a piece of 1,280 bytes, so twice the user's data leaves 85 bytes
for everything else. A version alone is 60, and its secret 16 more.

**Where the bytes went.** The lock is not stored, since it is the hash of the secret. A record is written as its
difference from its neighbour's. A collected piece has no header at all, and lies right after its neighbour, so its place
takes one byte. That makes about 61 bytes for a block that was written alone.

**Walk the index, not the segment.** The usual collector reads a segment and asks the index about each piece. That needs
a header on each piece, and with much data costs a page read for each piece and a page write for each that lives. Ours
condemns many segments at once and walks the index in order, moving whatever lies in them. A page is rewritten once for
all its pieces, neighbours end up side by side, and the counts of live bytes are only a guide: a wrong count cannot lose
data. The price is a random read for each uncached piece that moves, and that space comes back only at the end of a walk,
which on a full-sized server will take hours. The other way was reasoned about, not built.

**When.** Under load, once garbage equals what is live, and only segments that are half dead; the collector may copy two
bytes for each one written, 128 pieces at a time, or more once it has fallen behind ([0020](0020-bugs-found.md)). The longest
usual step measured took 0.7 to 3 ms of CPU. Near a full disk
it starts much sooner. After three quiet seconds it goes on until under 1% is garbage, but on credit, four bytes for each
one written, so that a trickle cannot make it rewrite the disk again and again.

| after overwriting, and rest | bytes a block a server | of the user's data |
|---|---|---|
| store alone, 4 KiB blocks, overwritten thrice at random | 1,357 | 1.99 |
| store alone, 64 KiB blocks, the same | 16,789 | 1.54 |
| `dev up`, 768 MiB, overwritten once at random, by `du` | | 2.00 (1.9997) |

In the last run each server kept 3 MiB for its next journal segment and its ballast, nearly 2% of the whole; that has
since been halved. A much smaller volume will be above 2.0 for this reason. Under sustained random writes the files take up to
about 3.4 times what is live, and the disk is sent about 3,000 bytes for each piece of 1,280.

**A full disk.** A tenth is kept from new data, for the collector. A ballast file is given up if another program takes
the last byte, and a write that met `ENOSPC` is sent again whole from memory. Eight servers on a tmpfs of 400 MB, filled
by a guest and then by `dd`: reads and a trim worked, 230 MB came back within 12 s, and writes worked again.

**Wrong guesses.**
- We kept up to 128 collected segments for the journal to reuse, taking it that it would use them all. It takes far less
  than a collection frees, and the files grew to 4.6 times what was live. A cap equal to what is live still failed the
  test's bound of 4 at times. Now garbage and kept segments together aim at 1.5 times what is live, and the test peaks at 3.3.
- One collector served pieces and pages. With much data every write leaves a dead page, three times the size of the
  piece, and none could be freed during a long walk. Each now has its own.
- Cutting the collector's output every 512 KiB left 0.7% of padding, a third of all the slack there is. A cut now waits
  for a piece that ends near the end of a sector.
