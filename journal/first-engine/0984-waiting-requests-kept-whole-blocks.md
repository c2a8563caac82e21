# 0984. N984: waiting requests for a byte or two kept whole blocks, and took a gateway past `memory_bytes`

**How it showed.** On volumes with blocks of 64 KiB, a gateway with a limit of 1,024 MiB passed 1,150 MiB within 20 s, and was still growing, in two cases:

- One guest read two bytes at a time, one of a healthy group and one of a group without a quorum.
- Guests wrote single bytes to new blocks on full disks.

**Cause.** The part of a read that had ended was a slice of its block. And a partial write that waited for room kept the block that it had last tried to write. Neither was in its volume's window any more, and each was charged only for its own bytes.

**Fix.** A short part of a read is copied if other parts have yet to end (`crates/client/src/disk/active_requests.rs`). A partial write drops its block when it begins to wait, since its next attempt reads that again (`crates/client/src/disk/executor.rs`).

**Tests.** `lab/reproducers/memory_of_whole_blocks.py`, with `reads` and with `writes`, fails without the fix and passes with it.

**Cost.** A read of several runs copies less than two blocks at each of its ends. That was not timed.
