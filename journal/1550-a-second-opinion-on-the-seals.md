# 1550. A second opinion on the seals

**The problem.** No model covers the cryptography of [1510](1510-the-seal-of-a-segment.md). A reader who wrote none of it tried to make a lying writer
and f servers show two readers different bytes, or leave certified data unreadable.

**The result.** No attempt succeeded, and nothing in the seals or the members was changed.

## The attempts

They are `lies/attempts.rs` in the seal crate and `lying_writer.rs` in the member's tests. All but the last run at all four codes, on a segment of three parts
whose last is short and padded. A *twin* is a share with the true fingerprint and other bytes, which anybody can make who knows the point.

| attempt | what stops it |
|---|---|
| 600 random plots: junk hashes, false fingerprints, twins chosen after the point, trees over either, padding that is not zero, and each member shown whichever lists it takes | Each plot that readers would see differently is refused by more than 2f members. Each that can be certified decodes in every row. |
| twins in one column of the last part, also in a line that has only the other parts live | The 2f+1 checkers. They check every part, live or not. |
| the same through `Amend`, with pieces, repeated receipts and receipts for other seats | A position counts once, and only with its own key. |
| the same across a replacement, with the receipts of both the former member and the joiner | The joiner checks the same trees, and shares the former member's position. |
| a former member's receipt after the commit that names the new epoch | It no longer counts. |
| a piece or a certificate for a line with another descriptor or shape, or with the digest's last two bytes changed | The shape is in the digest twice: in the clear and under the hash. |
| two descriptors for one id, across restarts | The first stays, and a rival can reach only 2f members. |
| the points 0 and 1, and points of order 3, 5, 17 and 255, named by the writer or by a server | Members derive the point, and readers find it under the digest. |
| a symbol that the vector kernels leave out | There is none, at five lengths. |
| roots of another depth or domain; proofs with a hash left out, repeated or moved | The checkers; the shape fixes every path's length. |
| true answers replayed at other rows, columns, parts, segments and shapes | Only equal bytes pass, such as padding, and only within their part. |
| 2f junk columns, parts freed, then six rounds in which f members serve false substitutes and f others lose their disks, then a replacement | Every rebuilt image is byte for byte the first, every read is right, and no correct server is accused. |
| all n servers on a neighbouring codeword, which has m − 1 of the sealed roots | `recover` wants m. |
| entries at 3+3 and 6+6: junk, twins, a changed length, swapped hashes | Any k fragments that pass give one payload. |

Eight checks were taken out of the code in turn, and these tests caught each: the list's hash, one of the 2f neighbours, the member's own fingerprints,
m roots in `recover`, the shape under the digest's hash, a fragment's hash, and the shape and the descriptor in `Amend`.

## The weak points of the argument

1. **It has no slack.** Twins miss a certificate by exactly one receipt. So "no number of liars can make a read wrong" holds only for a segment whose
   certificate had at most f false receipts. A correct writer's always reads right.
2. **Receipts do not expire within a generation.** A lying writer can take a mark far ahead, collect f false receipts, wait until those servers count as
   correct again, and collect another. Against a lying writer, liars in turn therefore count together until its generation ends or their seats change,
   and not only for the minutes that a log lasts. The harm is to that writer's own volume.
3. **A reader relies on the catalog.** It cannot check that a tree agrees with the point, so any path that reads under a digest without a certificate or
   a catalog's line would break the promise. Nothing in the types prevents that: `Part` can be made from any digest.
4. **The chance is 2^-120 for one set of leaves,** and a writer can stake many on one point: 64 rows with 1,140 sets of m+1 columns each at 16+4. That is
   about 2^-104 for each point that it tries. Weak points are among those roots and add nothing. A collision of digests costs 2^120.
5. **`Missing`, a rival label and a substitute's label are free.** A correct server may say each, so a liar that only ever says those is not named and
   not avoided. Every read of its columns then takes a second round and m more requests.
6. **A junk column is never named.** A member that stores a substitute has proof that the writer lied, and accuses nobody.

**The test that was changed.** `a_true_leaf_serves_for_no_other_place` went from 33 to 36 blocks because padding passed at another row. Its assertion was
wrong, but the change also removed its only padded part. The replay attempt above asks what matters, that a leaf which passes is the one that was put
there, and does so with padding, a short part and sets of rows.
