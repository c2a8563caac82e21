# 0920. N920: merged writes were kept twice, and took a gateway past `memory_bytes`

**How it showed.** Guests sent pairs of neighbouring writes of 32.5 KiB while their servers had no quorum. A gateway with one worker, 256 connections and a limit of 2,048 MiB took 2,202 MiB. At `a51b7dc` it took 1,362 MiB.

**Cause.** Since [H24](0164-a-fence-gave-io-errors.md), a session keeps each write until it has ended, in case of a fence. A merged write is a copy, so its data was held twice, and charged once.

**Fix.** A thread merges nothing while it has 8 MiB of such copies (`crates/client/src/disk/merging.rs`).

**Tests.** `lab/reproducers/memory_of_merged_writes.py` fails without the fix and passes with it. `nothing_is_merged_while_too_many_copies_are_kept` plays the rule.

**Cost.** Each merged write takes one more small allocation. Beyond 8 MiB of merged writes in hand, a thread's further writes go one by one, also those of other volumes while one is stalled. Neither was timed.
