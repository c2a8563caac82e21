# 2202: A slow read finds a backdated entry

**Found by** a seed of the simulator ([1686](1686-stalls-that-the-long-checks-found.md)). An independent test of the suspected bugs, by a model, then showed it on real processes.

**How it shows.** One slow read of a shared volume returns a liar's write, and all later reads return data from before that liar was attached. That takes two lying sharers, and no faulty server.

**Cause.** Below a candidate that does not count, a reader never looks above it again. Members take any low timestamp until a floor forms. The simulator's judge was changed to let this pass, and still does.

**Open.** An untried fix is to after a descent, ask once more for the highest entry. The judge should then date a liar's write from its attachment again.

**Test.** `a_slow_read_returns_no_write_of_a_liar_that_later_reads_miss`, expected to fail. It passes if the liar takes a timestamp above the correct write's.
