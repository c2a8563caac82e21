# 1337. N1337: at 8+4, a read waits for a write that just six live members have committed

**This is open.** It is the price of [N1331's fix](1331-four-stranded-commits-are-adopted.md), which stays, since that bug lost data. No answer is wrong.

**How it showed.** In a story at 8+4. A write is acknowledged once eight members have committed it. Its writer dies before the Commit reaches the other four, and two of the eight die too. If one of the four is full or dead, a read of the block waits:
`a_write_that_six_live_members_have_committed_is_read_beside_a_full_one_too` and `a_write_that_six_live_members_have_committed_is_read_beside_three_dead_ones`. Both are expected to fail, and both reads end under the old rule.
The first breaks P36 with only f servers down, and the second breaks P19. A story with four dead members gave the same, as did two at 16+4 with a write that was only half committed.

Since [N1376](1376-a-false-commit.md) an acknowledgement takes nine commits, so the write in these stories is only complete.

**Cause.** The other members adopted the version from its six reports. Now they must finish it, which takes the tags of m+f members, and only nine can give one. By reading, the wait ends when one more can.

**What held.** The read ended beside two dead members, also if the two that had missed the write were back, if all others restarted, or if a shard was being moved. So it did beside one dead member and an empty disk.

**No cure was tried.** A member cannot tell these six reports from those of four former liars and two present ones. One that has its own piece of the version could perhaps adopt it on six, but so could the holders in N1331's story.
