# A crowded cache abridges its proofs

## The problem

Random reads of 4 KiB were bound by the disk, which gave about 124,000 operations a second, and each fragment took 1.26 of them. The second one is the slot's proof page, whenever that is not cached.
A cached page took about 1,730 bytes for a part's 64 KiB. The roofline is one operation, with every proof in memory.

## The options

| option | judgement |
|---|---|
| On a miss, read from the proof page to the leaf in one operation | Not built. By fio this disk gave 77,000 reads of 4 KiB a second, and 40,000 of 44 KiB, which is the mean of those. So it costs what two reads do, and more on a disk that is short of bandwidth. |
| **Cache a proof without the upper nodes of its tree** | Built. They are 480 of about 1,475 bytes, and a hit hashes them again, in 15 hashes side by side. Nothing changes on the disk or for the member. |
| Also drop the part's roots, which a read of rows does not need | Not built. It saves 192 bytes more, but the store would then have to make the served proof, and know what a proof is for. |

A proof is abridged only if restoring it gives the same bytes, so the store still believes nothing about it. And only once the cache is half full, so a server whose proofs all fit hashes nothing.
The limit itself would not do as the threshold: each cleaning frees some entries, and their successors would be whole.

## What it gains

Twelve volumes of 100 MiB, lived-in, with a cache of a 64th of the fragments, at a depth of 8 each. The builds took turns on the same data, with new addresses each time, on 12 quiet cores beside others' use of the disk.

| | before | after |
|---|--:|--:|
| disk operations for a Get | 1.189; 1.185; 1.187 | 1.042; 1.043; 1.040 |
| the servers' loops, µs for a Get | 39.3; 39.0; 39.7 | 36.9; 38.1; 37.0 |
| reads a second | 79,700; 77,700; 77,300 | 80,200; 77,200; 79,600 |

The hashing costs less than the operations that it saves. The rate did not move in this run, so the disk was not its limit here. The gain depends on the cache's size: it holds 1.4 times as many proofs, which matters little if it has a hundredth of them.
