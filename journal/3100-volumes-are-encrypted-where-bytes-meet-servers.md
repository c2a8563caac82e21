# Volumes are encrypted where their bytes meet the servers

**The problem.** Servers are assumed to be compromised, and each held guests' plain text. Seventy seconds after `volume delete`, 1,920 of a volume's 2,048 blocks could still be read in the servers' files.
A provider makes nearly all disks as clones of a few images, so one key for a family would have been one key for all tenants.

## Where to encrypt

| option | rules that it needs | verdict |
|---|---|---|
| **A.** At the client's edge, by sector. Memory holds ciphertext, and the steward needs no key. | A stored sector of zeros must read as zeros, since merges and `complete_units` fill with zeros. A write whose ciphertext is all zeros must then fail. With a key for each clone, every merge with an inherited block must change keys, so the steward needs keys after all. | not built |
| **B.** As bytes enter an entry or a segment, and leave one. Memory holds plain text. | One: use the key of the volume whose entry or segment it is. | built |

With B the buffer, the edges, the merges, trims, holes and block status did not change at all. The cipher is called at these places: a holder's entry and its replay, a segment and its read, a shared entry and its overlay, the copy of an inherited block, and the comparison of two copies.
B's cost is that a small write is encrypted twice, once for the log and once for its pack. Compression can go in front of the segment's call.

## The tweak

- **The block's place in its segment** would hide which 16 bytes of a block changed. But the cleaner would decrypt and encrypt every copy, and the main load has 2.2 copies for each written block.
- **The block's address** lets the cleaner copy ciphertext. It was chosen. A lying holder that points two addresses at one stored block gets two different values, the same for every reader, and a flattening keeps both.

## The grain

Sharers write sectors of 512 bytes, so the first design encrypted every sector by itself. But the steward decrypts a shared entry before it merges it, so segments are free to use whole blocks. Each grain has its own XTS key, derived from the volume's.

Seconds of one core for each GB, to encrypt, with the expansion of the key and the allocation for each run. Decrypting takes the same within a tenth.
They are the best of 20 trials of `cargo run --example cipher_cost`, on a busy AMD EPYC VM with VAES.

| grain | runs of one grain | runs of 32 KiB | runs of 1 MiB |
|---|--:|--:|--:|
| sector | 0.71 | 0.15 | 0.14 |
| block | 0.15 | 0.07 | 0.06 |

So blocks take less than half the time. Segments are encrypted on the threads that seal them. Entries and reads take their worker's time.

A whole gateway took these CPU-seconds for each GB of fio's stream of 1 MiB requests. It was the test build, on the same busy machine, with three runs of each in turn.

| | plain | encrypted |
|---|--:|--:|
| reads | 0.89, 1.01, 0.96 | 1.05, 1.04, 0.99 |
| writes | 2.17, 2.14, 2.08 | 2.22, 2.76, 2.03 |

A read's 0.07 more is about what the cipher alone takes, and it all falls on the worker. So a stream that one worker limits should lose about 7%, until decryption leaves that thread. The writes' difference is within the noise.

## Wrong guesses

- **"An index pointer names its volume."** `SegmentId` has a `volume`, and the first flattening chose its key by that. But a decoded pointer always has the reader's id, and only the catalog's line has the owner's. Flattened clones read as noise, and four existing tests of clones failed at once. Reads had been right, since they go by the line.
- **"Differences need no key."** A difference compares the bytes of two copies to tell a move from a write. A flattening changes the key, so every flattened block would have counted as written. It now compares plain text (mutant `compares_ciphertext`).
- **"Only tests that look for guests' bytes will notice."** The lab's lying clients wrote plain values, which readers decrypted to noise that the checker rightly refused. They now encrypt what they mean readers to see.
  Two expected failures also passed, since they rested on which of two entries has the higher hash. Two scripts that do look for guests' bytes now use plain volumes.

## Not done

Keys are not wiped from memory, since the plain blocks lie beside them. No key can be changed in place: a clone and a flattening do that.
