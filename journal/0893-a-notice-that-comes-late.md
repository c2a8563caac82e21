# 0893. N893: a liar's notice comes after its restart, and its false tag counts again

**How it showed.** In N890's story, with one more message. The liar signs a notice of the start to which it has dated its tag, and the network holds that up until the liar has restarted and is in sync. Its peers then record it, and count the tag.
One lost disk destroys the acknowledged write.

**Cause.** A member takes any higher notice for a later one. The former liar outbids it only at its next cycle of anti-entropy.

**State: open.** `former_liars::nor_does_one_whose_notice_comes_late` is expected to fail.
