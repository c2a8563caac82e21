# 1510. The seal of a segment

**The problem.** A read takes one leaf from one server, and must get the same bytes as a reader that decodes the row from m others, even if the
writer and f servers lie. That must still hold when most of the segment has been freed, and when its columns have been rebuilt on other servers.

**The argument.**

1. The point follows from the hash of every leaf, so every leaf with a sealed hash was fixed before the point was known.
2. If m+1 such leaves of a row have the code's fingerprints and do not lie on one codeword, the point is a root of a fixed polynomial of degree 256.
   That has a chance of 2^-120 for each set of leaves and each point that the writer tries.
3. A reader checks the pair (hash, fingerprint) against a tree. It cannot check that the tree has the hashes of step 1 and the fingerprints of step 2.
   So each column's tree is checked by 2f+1 members, of whom a certificate leaves out f and f may lie.
4. The descriptor covers the seed of the point and the table of fingerprints, so all those members have checked against the same ones.

`lies/tests.rs` in the seal crate breaks each step in turn.

| question | options | choice |
|---|---|---|
| what the descriptor has of the point | its 128 bits; the 256 of the hash that it is cut from | The hash. Two sets of lists with one point cost only 2^64 tries. |
| what a member stores | the 16 pairs, and hash for each read; the whole tree | The tree, 224 bytes more. A proof then takes 0.04 µs and no hashing. |
| what a read carries | the stored proof, 1,507 to 1,955 bytes; paths | Paths: 449 bytes for one leaf of a whole segment, and fewer for a whole column. |
| the member's own list of hashes | send it; work it out from the leaves | Work it out. The evidence is 3.4% of a column at 4+2, and 11% at 16+4. |
| how a member knows that a catalog's line has its piece's shape | read the proof from the disk; keep the shape in the store; put it into the digest | The digest's last two bytes. A false shape would make the segment unreadable and its correct servers look like liars. 240 bits of hash remain. |
| how a reader tells a rival piece from a lie | name the descriptor in the request; label the proof | The label, 33 bytes. Without it, a lying writer could have a correct server accused. |
| an entry's padding | to 256 bytes a fragment, as the lanes like; to 64 | 64. A lone 4 KiB write pads 2% at 3+3 and at 6+6, where it would pad 12%. |

**Junk columns.** A writer can seal false hashes for up to 2f columns and still get a certificate. A rebuild then stores the true column as a
*substitute*, which no path proves. Its fingerprints prove nothing either, since anybody who knows the point can forge those. So where substitutes
must make up m, the reader fetches whole columns of the part, tries each set of them, encodes again, and wants m sealed roots. There are at most 35 sets
of one size within the fault bound. No correct writer's segment ever takes this path.

**What it costs** (`cargo run --release -p stonework-seal --example speed`), in µs. One AVX-512 core of a machine at load 40, hot cache, best of 200.

| | 4+2 | 8+2 | 8+4 | 16+4 |
|---|--:|--:|--:|--:|
| seal 4 MiB | 1,326 | 1,149 | 1,404 | 1,296 |
| check its column | 243 | 126 | 147 | 78 |
| check one leaf; 16 leaves | 3.2; 13 | 3.2; 13 | 3.2; 13 | 3.2; 13 |
| decode one leaf from m checked ones | 0.4 | 0.8 | 0.9 | 1.8 |
| check m columns of a part, and rebuild one | 71 | 136 | 139 | 280 |
| seal an entry of 4 KiB; check a fragment | 6.8; 1.5 | | 12; 1.7 | |

At 4+2 a segment is 96 columns of 16 leaves, and hashing and fingerprinting those at 13 µs each is nearly all of the 1,326.

**Wrong guess.** That a true leaf with its proof never passes at another place. A test found that the zeros which pad a part do, and rightly: they
are the same bytes.
