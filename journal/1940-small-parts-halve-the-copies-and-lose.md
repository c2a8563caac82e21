# Small parts halve the copies, and lose

The cleaner's copies are most of the bytes of an overwrite. The model of [journal 1820](1820-the-bytes-of-an-overwrite.md) said that only small parts with packed proofs would come near the targets, so they were built.
**They copy a quarter to a half less, but every load at full speed on aged data is slower, most by a third. Parts keep their 16 rows and their proof page.**

## Which small part

The same model, with the steps taken apart:

| rows | proofs' room, against today's | extents | copies: mixed sizes | the main load | Gets for an aged MiB |
|--:|--:|---|--:|--:|--:|
| 16 | 1 | cut | 2.27 | 2.11 | 69 |
| 16 | about a quarter | cut | 1.68 | 1.58 | 72 |
| 8 | 1 | uncut | 1.90 | 1.65 | 92 |
| 8 | about half | uncut | 1.58 | 1.37 | 93 |
| 4 | 1 | cut | 1.42 | 1.24 | 113 |
| **4** | **1** | **uncut in packs** | **1.38** | **1.10** | **106** |
| 4 | 1 | uncut in copies too | 1.40 | 1.09 | 110 |
| 4 | about half | uncut in both | 1.12 | 0.93 | 112 |

Journal 1820's best row allowed 440 bytes for a part's proof, and **it does not fit.** At 4+2 the seed and the table's hash take 64 bytes, the path over the parts 192, the other columns' roots 160, and the leaves' hashes 128.
That is 544 before any checksum, and 928 at 16+4.

The bold row has four fifths of that row's gain, and is on the branch `layout-lost-small-parts`. A slot there has two sectors of proof and four leaves. Writes skip the log from about the same size as before.
It is the cheapest form, to see whether the idea can win at all. The proofs of wide codes do not fit it. Neighbouring slots also share a page of 4 KiB, which a torn write could damage, so it was not put through the fault tests.

## In turns

```sh
KNOBS=FILE ROWS="S4 r2 R2 M12 W4" stonework-lab bench --data 4G --fill 84 --rate 5000 --duration 1 --age 2 --max-age-duration 42 --rows fresh-read,write-1m
```

These are `4d37617a` and `d9506ffe` on a quiet machine, after 1.5 to 1.9 passes of ageing. Neither has the cleaning by address. No run had an error.
The main load ran for 12 s, random writes for 4, small and aged reads for 2, and the others for 1, so the counts are firmer than the rates.

| | 16 rows | 4 rows | ratio of the medians |
|---|--:|--:|--:|
| **The main load:** copies for a block | 1.84, 1.84, 1.86 | 1.06, 1.02, 1.04 | 0.57 |
| … disk bytes for a byte | 8.7, 8.7, 8.8 | 6.5, 6.4, 6.5 | 0.74 |
| … disk operations for a MiB | 438, 417, 427 | 511, 502, 513 | 1.20 |
| … I/Os for each CPU-second | 1,131, 1,075, 1,096 | 1,181, 1,167, 1,226 | **1.08** |
| … p99.9 of writes, ms | 17, 38, 21 | 53, 135, 50 | 2.5 |
| **4 KiB writes:** copies | 3.04, 3.11, 3.03 | 2.35, 2.32, 2.32 | 0.76 |
| … disk bytes | 13.4, 13.6, 13.3 | 11.6, 11.2, 11.3 | 0.84 |
| … disk operations | 386, 387, 382 | 708, 680, 679 | 1.76 |
| … I/Os for each CPU-second | 3,132, 3,036, 2,862 | 3,033, 2,612, 3,031 | 1.00 |
| … MB/s | 123, 111, 88 | 78, 65, 76 | **0.68** |
| **64 KiB writes:** copies | 2.46, 2.48, 2.45 | 1.17, 1.16, 1.13 | 0.47 |
| … disk bytes | 10.3, 10.2, 10.2 | 6.0, 6.1, 6.0 | 0.58 |
| … network bytes | 9.0, 8.9, 8.9 | 5.2, 5.3, 5.2 | 0.58 |
| … disk operations | 242, 238, 241 | 380, 376, 363 | 1.56 |
| … I/Os for each CPU-second | 288, 268, 282 | 361, 319, 387 | 1.28 |
| … MB/s | 169, 148, 161 | 139, 132, 162 | **0.86** |
| **4 KiB reads:** disk reads for each | 1.37, 1.37, 1.36 | 1.08, 1.05, 1.08 | 0.79 |
| … MB/s | 339, 309, 269 | 272, 186, 251 | 0.81 |
| **1 MiB reads of aged data:** Gets | 79, 79, 76 | 114, 113, 114 | 1.44 |
| … MB/s | 967, 1,011, 950 | 616, 469, 699 | **0.64** |
| 1 MiB reads of fresh data, MB/s | 2,717, 2,616, 2,896 | 1,867, 2,013, 1,776 | 0.69 |
| 1 MiB writes to empty volumes, MB/s | 925, 933, 1,022 | 946, 1,119, 909 | 1.01 |
| 1 MiB writes over aged data, MB/s | 477, 422, 446 | 319, 283, 301 | **0.68** |

**Bytes turn into operations.** On a full disk the free slots lie apart, so a small part is a small write, as well as a Get and a read of its own. The cores were less busy during the ageing, which suggests that the disk's operations set the rate.
All six servers shared that disk. With a disk for each, 64 KiB writes might win by their CPU, and a Get for several parts should give back some of the large reads. Neither would help the main load much: two fifths fewer copies gained it 8%, where the target needs 200%.

**A full server has four times the slots.** This is the aged one of [journal 1860](1860-a-full-server-and-a-large-volume.md), again in turns:

| | 16 rows | 4 rows | target |
|---|--:|--:|--:|
| peak memory, GB | 1.99 | 3.25 | 2 |
| seconds until it serves | 16.7, 17.4, 17.2 | 28.1, 24.9, 24.3 | 10 |

Packing the proofs of 16 rows, the model's second row, would save a quarter of the copies with no more Gets. It was not built. A page that several parts share must be rewritten while it is live, or else needs a cleaner of its own in the store.

## Wrong guesses

- **That the copies, by themselves, keep us from the targets.** What a copy costs depends on the size of its pieces as much as on their bytes.
- **That 64 KiB writes would need no copies.** In the model that takes two passes of nothing but aligned 64 KiB writes. On a volume that mixed sizes have aged it gives 1.15, as was measured.
