# Hashing in lanes, and the shape of a fragment's hash

**Problem.** Hashing is most of the price of distrust, and BLAKE3 hashes anything up to 1 KiB serially. A run of blocks
fills its 16 lanes with fragments. But a host writes about 180 times a second, so a server mostly sees one lone 1 KiB
fragment for each request. A fragment's hash is part of the format, so it had to be chosen before any data was stored.

**Options.** Cut a fragment into leaves (16 at most), hash those side by side, then hash their hashes. Shorter leaves
fill more lanes, and add work at the root. 4+2, 4 KiB blocks, one AVX-512 core of a shared machine, hot cache, best of
100 trials, ns for each block:

| shortest leaf | lone block: seal / check / recover | run of 16: seal / check / recover | a write in all (seal + 6 checks), lone / run |
|---|---|---|---|
| 1 KiB (no tree here) | 2,896 / 1,520 / 1,963 | 1,719 / 303 / 1,202 | 12,000 / 3,540 |
| 512 B | 2,592 / 1,155 / 1,998 | 1,880 / 328 / 1,302 | 9,520 / 3,850 |
| **256 B** | 2,592 / 1,005 / 1,790 | 2,007 / 347 / 1,363 | 8,620 / 4,090 |
| 128 B | 2,799 / 1,120 / 1,980 | 2,311 / 400 / 1,612 | 9,520 / 4,710 |

**Chosen: 256 B.** It takes 28% off a lone write and adds 16% to a long run; the two break even at a run of four. On a
mix of sizes that is near a tie, and the lone request decides it: it is the fleet's common case, and the one where
latency counts. With 64 KiB blocks the leaves are 1 KiB under every option.

**Also.** The code and the block length are in every hash's key, which costs nothing, so one digest never serves for two
shapes. The point is read from the hash of the n hashes, and the digest goes on from that hash, so the list is hashed
once. A remainder of lanes is padded to a power of two, since BLAKE3 would take 7 inputs in three passes.

**What it costs** (`cargo run --release -p stonework-seal --example speed`), ns for each block:

| code | block | run | seal | check | recover | the same, 2f lost | unanimous | the same, f lost |
|---|---|---|---|---|---|---|---|---|
| 4+2 | 4 KiB | 1 | 2,592 | 1,005 | 1,790 | 2,067 | 180 | 264 |
| 4+2 | 4 KiB | 16 | 2,007 | 347 | 1,363 | 1,607 | 254 | 304 |
| 4+2 | 64 KiB | 1 | 25,323 | 4,199 | 15,678 | 19,519 | 3,402 | 4,157 |
| 4+2 | 64 KiB | 16 | 56,107 | 3,394 | 16,435 | 20,654 | 5,358 | 5,904 |
| 8+4 | 4 KiB | 1 | 3,330 | 1,172 | 2,221 | 2,791 | 310 | 507 |
| 8+4 | 4 KiB | 16 | 2,518 | 293 | 1,620 | 2,086 | 411 | 545 |
| 8+4 | 64 KiB | 1 | 30,379 | 3,006 | 16,909 | 23,642 | 4,679 | 7,403 |
| 8+4 | 64 KiB | 16 | 32,944 | 1,919 | 17,898 | 23,983 | 6,601 | 9,225 |

Checking parity in place of hashes ("unanimous") makes a read 3 to 10 times cheaper.

**A surprise.** Sealing 1 MiB at 4+2 costs twice as much for each block as sealing 64 KiB. It is not the seal: glibc
hands the six 260 KiB outputs back to the kernel when they are freed, and faults them in again. With its trim and mmap
thresholds raised, the 56,107 becomes 27,396. A process that seals large runs needs an allocator that keeps its memory.

**Wrong guess.** We planned for a rebuilt fragment whose *fingerprint* is junk. There is none: the m fragments that
decoded the block have the sealed fingerprints, so by linearity every fragment of it has. Only a hash can be junk.
