# 4221: A sharer that said goodbye was shut out

**Found by** an independent test of the gateway, by a model.

**How it showed.** libnbd sent `NBD_CMD_DISC` with writes in flight, and closed. Within 3 to 18 such clients, the whole attachment was shut out.

**Cause.** A turn sends replies before it reads. The failed send ended the session without the search of the unread input that a reported hang-up gets.

**Fix.** Every end of a sharer's connection that has hung up makes that search first. A first attempt searched only after a failed send, and the 37th client was still shut out: a write that finds its client gone ends the session too. Input of which some has been discarded is not searched, since it may begin amid a write's data.

**Cost.** One system call as a sharer's connection fails.

**Test.** `a_goodbye_counts_though_a_reply_fails_before_it_has_been_read`.
