# 2206: Padded tags take a gateway's memory

**Found by** an independent test of the guards against faulty peers, by a model, on real processes.

**How it showed.** A gateway passed `memory_bytes` by 8 MB for each write that waited on a shared volume. That took one lying server that padded its tags, while two others were paused.

**Cause.** A sharer keeps each member's tags until the write has its quorum, and took a list of any length.

**Fix.** A reply with more tags than the log has members is no acknowledgement.

**Test.** `a_member_that_pads_its_tags_takes_little_of_a_sharers_memory`.
