# 2206: Padded tags take a gateway's memory

**Found by** an independent test of the guards against faulty peers, by a model, on real processes.

**How it shows.** A gateway passes `memory_bytes` by 8 MB for each write that waits on a shared volume. That takes one lying server that pads its tags, while two others are paused.

**Cause.** A sharer keeps each member's tags until the write has its quorum, and takes a list of any length.

**Open.** An untried fix is to reject a reply that has not one tag for each member.

**Test.** `a_member_that_pads_its_tags_takes_little_of_a_sharers_memory`, expected to fail. It passes with six tags.
