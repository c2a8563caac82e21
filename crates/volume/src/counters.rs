//! What a client has done, for metrics and tests.

/// What a client has done so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// The reads that it has answered.
    pub reads: u64,
    /// The round trips that those reads took.
    pub read_rounds: u64,
    /// The writes that it has acknowledged.
    pub writes: u64,
    /// The trims that it has acknowledged.
    pub trims: u64,
    /// The messages for servers.
    pub messages: u64,
    /// The turns that produced any message. With one request at a time, these are its rounds.
    pub batches: u64,
    /// The shared logs that it has used.
    pub shared_logs: u64,
    /// The entries that it has appended to shared logs.
    pub shared_entries: u64,
    /// The entries of shared logs that a close has missed, and that it has written again.
    pub repeated_entries: u64,
    /// The writes that shared an entry with an earlier one.
    pub merged_writes: u64,
    /// The reads from servers that writes to parts of blocks have needed.
    pub merge_reads: u64,
    /// The writes to parts of blocks that found the rest in the buffer.
    pub cached_partial_writes: u64,
    /// The times that the holder has got the volume. Each after the first follows a deposition.
    pub openings: u64,
    /// The logs that it has closed.
    pub closes: u64,
    /// The acknowledged entries that its closes are known to have missed. Any at all means that more
    /// than f servers have failed, or that the last holder lied.
    pub lost_entries: u64,
    /// The entries that its closes have skipped, which only a lying holder writes.
    pub skipped_entries: u64,
    /// The entries that it has appended, of any kind.
    pub entries: u64,
    /// The guest's blocks that went into data entries.
    pub logged_blocks: u64,
    /// The guest's blocks that went straight into segments.
    pub direct_blocks: u64,
    /// The blocks that were written in part, and so merged with their contents.
    pub merged_blocks: u64,
    /// The unacknowledged blocks that were written again after a deposition.
    pub repeated_blocks: u64,
    /// The packs that it has begun.
    pub packs: u64,
    /// The blocks in those packs.
    pub packed_blocks: u64,
    /// The live blocks that the cleaner has copied.
    pub copied_blocks: u64,
    /// Its commits that have landed, apart from those of closes.
    pub commits: u64,
    /// Those of its commits that cleaned because space was short.
    pub cleanings: u64,
    /// The parts that its commits have stored, for the index and the cleaner's copies.
    pub commit_parts: u64,
    /// Those of its commits that brought a new log.
    pub new_logs: u64,
    /// Those that gave up seats of the log.
    pub seat_changes: u64,
    /// 1 amid a close, or a change of logs or of seats, which only a manager can end.
    pub changing_logs: u64,
    /// The reads that were repeated because too few servers had the blocks.
    pub read_retries: u64,
    /// The times that writes began to wait for room in the log.
    pub log_waits: u64,
    /// The times that writes began to wait for memory.
    pub memory_waits: u64,
    /// The times that writes began to wait for space, or for a commit.
    pub space_waits: u64,
    /// The times that writes began to wait because their guest had outrun the cleaner.
    pub pace_waits: u64,
    /// How long writes waited for each of those four, in microseconds. A volume counts once,
    /// however many of its writes wait.
    pub log_wait_us: u64,
    /// See `log_wait_us`.
    pub memory_wait_us: u64,
    /// See `log_wait_us`.
    pub space_wait_us: u64,
    /// See `log_wait_us`.
    pub pace_wait_us: u64,
    /// The writes that were refused with [`Error::Full`](crate::Error::Full).
    pub full_writes: u64,
}
