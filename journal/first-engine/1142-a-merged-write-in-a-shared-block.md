# 1142. N1142: a departed client's merged write could still wait for room

**Fixed.** It was a case that [N1140](1140-a-departed-write-that-waits-for-room.md)'s fix had missed, and was found by reading. It cost time, and no data.

**Cause.** A merged write goes by the first of its requests, and is parted at its first refusal. But it was not parted if it shared a read-modify-write with a write that might wait. The gateway was then asked only about the first request.
If that was a live client's, a departed client's write behind it waited for its whole time, and held up the next connection.

**Fix.** One rule now says whether a request may wait for room, and every request that may not is taken out of a shared read-modify-write. That includes a trim that has waited once already.

**What it costs.** Nothing.

**Test.** `a_merged_write_that_shares_a_block_with_a_waiting_one_can_stop_waiting` failed before the fix.
