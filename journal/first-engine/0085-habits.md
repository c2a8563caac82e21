# Making the tree safe to rename, and quick to test

## The problem

Every file was about to be renamed and reformatted, and nothing could show that this changed no behaviour. The mutants were edits of
source text, which a renaming breaks. No fixture pinned the servers' messages, and one request stood for all of the manager's.
Besides, the only way to run the tests needed root, sixteen packages and a quarter of an hour.

## Mutants

| option | verdict |
|---|---|
| edits of a copy of the source, as before | the product stays clean, but any change near a rule breaks its mutant |
| hooks behind a Cargo feature | `--workspace` unifies features, so the hooks would be built into the command |
| **hooks behind `--cfg mutants`** | the macro expands to `false` or to nothing, and the command refuses to compile with the flag |

Every mutant is still caught, and 25 of the 27 that are hunted by seeds fall to the same seed as before. The list no longer records
seeds, since each change to the protocol made them stale. The price: the body of a hook is only compiled by `cargo xtask mutants`.

## Fixtures, and a digest of traces

Each field of each message has a value of its own, and each enum is listed in full: the test fails if a variant is missing. The fixtures
are hexadecimal, so that a renaming cannot touch them. We rejected Borsh's schemas, which contain names, and without the names cannot
tell two fields of one type apart. The manager's rows and a member's notes are pinned by a hash.

The simulator's digest used to cover the last eight bytes of each message. It now covers all of them, and `sim` prints it. Its first use
was to show that one `TokenBucket` behaves as the throttle on rebuilding did: 600 seeds gave the same digest. The bucket also serves a
volume's limits, a server's changes of address, and the log. The rest between comparisons keeps its own three lines, because its debt has a cap.

## Two tiers of tests

| option | verdict |
|---|---|
| `#[ignore]` | a test that is skipped looks like one that has passed |
| `required-features`, passed by `xtask` | `clippy --workspace --all-targets` and editors would silently stop compiling 200 tests |
| a package of their own | cargo would no longer rebuild the command for them, so they could test a stale binary |
| **`required-features`, switched on by `xtask`'s dev-dependencies** | `xtask` is no default member, so `--workspace` means everything, and plain `cargo test` is quick |

Plain `cargo test` passed as the user `nobody`, with only `sleep` on its path. It took 11 minutes of CPU, most of them for 18,000 seeds,
so it now runs the first 1,000.

`rust-toolchain.toml` names `stable`. A numbered release makes rustup fetch a compiler even where `stable` is that very release.

## Overflow checks in release

We listed the arithmetic that `clippy::arithmetic_side_effects` finds in the crates that handle peers' messages, and followed the values
that a peer chooses. Each was bounded first or saturates. That is a reading, not a proof; the fuzzers have always run with the checks on.

| measured in pairs, on a crowded machine | off | on |
|---|--:|--:|
| CPU seconds for 300 seeds, median of 4 | 5.07 | 4.99 |
| I/Os per CPU-second, the mix at 3,000 a second on 6 servers, median of 7 | 2,818 | 2,875 |
| the worst of those 7 | 2,561 | 2,580 |
| the command's code | 18.58 MB | 18.63 MB |

The cost is below the noise, which is 2% for the simulator and 7% for the cluster. The checks are on for our own crates.

## Builds

The profile-guided build gained 3 to 7% ([0050](0050-fewer-frames-and-shorter-waits.md)), hardly beyond the noise, and took three times as long.
It is gone. Fat LTO is now only in the profile `dist`.

## A guest's "I/O error"

The hostile guest's test failed once on that text, and the guest now remounts its root read-only before it powers off. To check the cause, we
booted the same image from a plain file, with 896 small block groups so that ext4 was still zeroing inode tables at the end. Without the remount,
2 of 26 boots logged an I/O error on `WRITE_ZEROES` just before the power went off; with it, none of 26 did. A slow disk did not show it, since only a request
that is *submitted* after the driver's shutdown fails. [0020](0020-bugs-found.md#from-tests-that-failed-now-and-then) has two more tests that failed now and then.
