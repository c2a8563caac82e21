# 0800. N800: two members have committed a write that nobody can finish

**How it showed.** In the story of [N643](0643-a-former-liars-hidden-piece.md)'s adoption, at 4+2. Servers 0 and 1 commit a dead write B. Server 0 is away, and server 1 lies that it is in sync, while B's three other holders are replaced and
become dormant. A close misses B, and the holder reads A. Once servers 0 and 1 are back and correct, only four members have A. One of those restarts, and cannot catch up on the block, since two of its five peers are above it. The holder's next read
had not ended after a minute.

**Cause.** Sources become dormant on the word of m+f members, of which f may lie. So 2f members can be left with a version that must never be finished, and they have dropped the one before.

**State: open.** `a_block_is_read_whose_dead_write_two_members_can_never_finish` is expected to fail. No cure was tried. The three sources still have their pieces of A.

By reading, a write of the whole block ends the wait. The joining members also keep placeholders for B, so a manager should have the block rewritten as abandoned, if that happens before the restart. The story has no manager.
