# 1551. The lies of the second engine

**The problem.** The proxy's modes were named for a protocol with versions and tags. Tests, benchmarks and documents use the names, so each needed a
meaning among entries, receipts, votes and immutable leaves.

| mode | what it does now |
|---|---|
| `corrupt` | Stores and signs truly. Half of its false leaves and fragments have the true fingerprint, and its false parts pass as substitutes. |
| `stale` | Serves the first leaves, node, entries and record that it saw, votes for the last catalog, and says yes behind a fence. |
| `zeros` | Lists nothing, denies every entry, has no piece or serves zeros, and votes for the empty catalog. |
| `forget` | Acknowledges entries, fence checks and proposals itself, signs good receipts, and stores none of it. |
| `invent` | Lists and serves well sealed entries and parts of its own, the same at every liar, and shows a forged takeover. |
| `bad-tags` | Signs receipts and votes for another seat or another statement. |
| `overlist` | Fills its list up to the log's quota, and asks for every certificate. |
| `lose-commits` | Loses each `Amend` and each proposal. |

`silent`, `stutter`, `garbage`, `equivocate` and `random` mean what they did. `random` now takes in `overlist` and `lose-commits` too.

**How a test knows that the liar lied.** The first engine's tests wait until it is named. That no longer works: a false acknowledgement, a denial and
`Missing` are all things that a correct server may say, and nobody is accused of them. So the proxy compares each frame with the server's own, and logs the
first lie about each kind of request. The guests' test repeats its round until the log has the lies that the mode is for.

**What it showed.** Linux and fio ran beside all 13 modes, with a SIGKILL of the gateway in each, at 4+2 with one liar and at 8+4 with two. No byte was
wrong, and no correct server was accused with certainty. A round took 4 to 6 s on a machine at load 120.

**Wrong guesses,** both in the test.

- That fio's `--verify=crc32c` with a `--verify_pattern` rejects an older round's data. It checks only that each block agrees with itself. The test now uses
  `--verify=pattern`, and ends by showing that the previous round's pattern fails.
- That a new volume has its dev cluster's code. It has 4+2, so two liars were beyond its bound. The test passed until placement put both into one group.
  Writes then waited, as they should.
