# 0353. N353: unfinished trims take a store past its configured capacity

**How it showed.** [0143](0143-trims-that-are-never-committed.md) does not count the first 16 MiB of spilled trims where the file system has space beyond
`capacity_bytes`. So the files of a full store can grow past that setting, which breaks P37.

**Why it is left.** Without that credit, a correct client's trims wait for each other on a very small disk, and its guest cannot make room. To set the 16 MiB aside
within the capacity would take a third of a disk of 48 MiB. That was not tried.

**The test.** `abandoned_trims_do_not_take_a_store_past_its_configured_capacity` is expected to fail.
