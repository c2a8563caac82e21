# Whole seals on disk, or coded slices of them

**Problem.** Each of the n servers kept the whole seal: 256 bytes beside a fragment of 1,024 at 4+2 and 4 KiB, and 512
beside 512 at 8+4. The first met the target of 2.0 times the user's data with 1% to spare. The second, the code that
we advise for a fleet, took more room than three copies.

**The other way.** A Prepare still carries the whole seal, and the server checks it. It then codes the seal like a tiny
block and keeps only its own slice, which is 64 bytes at every code. A reader decodes the seal from m slices.

**Space and traffic,** for each byte of the user's. One volume of 1 GiB on n servers, filled by fio in 1 MiB requests,
then overwritten thrice at random, a block at a time. Space is `du` of the data directories after 20 and 40 s of rest.
"Written" is the servers' `write_bytes`, with the collection during that rest. One run each; whole → sliced.

| | space, filled | space, overwritten | written, filling | written, overwriting | received by a reader |
|---|---|---|---|---|---|
| 4+2, 4 KiB | 1.94 → **1.67** | 1.98 → **1.70** | 4.17 → 3.61 | 4.11 → 3.63 | 1.66 → 1.43 |
| 4+2, 64 KiB | 1.54 → **1.52** | 1.54 → **1.52** | 3.11 → 3.08 | 2.10 → 2.07 | 1.28 → 1.26 |
| 8+4, 4 KiB | 3.14 → **1.83** | 3.20 → **1.89** | 6.83 → 4.44 | 7.08 → 4.95 | 2.70 → 1.61 |
| 8+4, 64 KiB | 1.62 → **1.54** | 1.63 → **1.54** | 4.06 → 3.90 | 2.34 → 2.18 | 1.34 → 1.28 |

What a writer sends is the same both ways. Row by row it is 1.98, 1.53, 3.20 and 1.62 when filling, and 2.43, 1.56,
4.53 and 1.70 a block at a time. Of the 1.695 in the first row, 1.5 is the code, 0.096 slices, 0.088 the index and 0.011
fixed files. All this is at rest: the moment that the overwriting ended, the files took 3.5 to 5.3 times the data (3.6 to
8.5 with whole seals).

**Time,** in ns for a 4 KiB block, alone / in a run of 16 (`cargo run --release -p stonework-seal --example speed`).

| | 4+2, whole | 4+2, sliced | 8+4, whole | 8+4, sliced |
|---|---|---|---|---|
| a server checks | 976 / 342 | 976 / 341 | 1,141 / 288 | 1,142 / 289 |
| and cuts, with a copy of the fragment | | 55 / 53 | | 66 / 64 |
| a reader, from the data fragments | 1,782 / 1,392 | 1,784 / 1,417 | 2,208 / 1,623 | 2,182 / 1,573 |
| with 2f of them lost | 2,056 / 1,601 | 2,124 / 1,674 | 2,801 / 2,089 | 2,871 / 2,193 |
| with f liars, in the last data positions | 1,959 / 1,436 | **4,122 / 2,133** | 2,587 / 1,850 | **38,720 / 4,988** |

At 64 KiB the cut costs 150 to 270 ns at 4+2, and liars add 3 µs (4+2) or 36 µs (8+4) to a lone block. End to end, 4 KiB
random writes at 4+2 gave 29,900 to 32,300 a second sliced and 27,200 to 28,800 whole, at 120 to 161 µs of CPU each
against 119 to 149: on that busy machine, no difference that we would swear to.

**Chosen: slices.** `7cbba64` is the last commit with whole seals. What it costs:

- *A slice cannot be checked alone.* If m slices give the wrong digest, one of them is false, so the reader leaves out
  each in turn, keeping those before it, and then each pair: at most C(m+k, k) tries for k false slices. With f liars that
  is 5 at 4+2, 45 at 8+4 and 153 at 16+4. A position that is found out goes last for the rest of the run, and the client
  shuns it afterwards, so a run pays for a liar once.
- *It gives up past 2f false slices,* where whole seals were found among any number of false ones. The test of hostile
  offers still has up to 40 for a block, but now at most 2f of them may differ in the slice.
- *A liar is named later.* Among exactly m offers nobody can be blamed for a false seal. With one more good offer the seal
  is found, and every slice is judged for certain. A mutant that blames the slices of a failed try accuses a correct
  server by seed 219.
- *A server cannot check its own piece again.* It used to, after a crash, to find pieces left from an earlier seat. A piece
  now begins with its position, which is one byte.

**Two details.** At 8+2 and 16+4 the seal is padded, and the digest does not cover the padding: a slice that is false only
there gives the right seal, so it is looked for apart. And we had meant the shortcut for m+f unanimous pieces to cover
the slices too. It has no use for the seal, so it skips them, as it skipped whole seals.

**Checked** by every set of f liars at every code, with false slices, fragments or both; by the tests of lying servers and
clients; and by the simulator, whose liars now spoil slices: 20,000 seeds each at 4+2, 8+2 and 8+4, and 10,000 at 16+4.
None failed.
