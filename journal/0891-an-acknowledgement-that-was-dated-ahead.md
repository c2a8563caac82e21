# 0891. N891: a liar's acknowledgement outlives its restart

**How it showed.** In a story at 4+2. Server 4 acknowledges a Commit without carrying it out, in the name of its next incarnation. It restarts and is in sync before the Commit reaches any other member. Servers 0 to 2 then commit, and the
write is acknowledged. Server 2 lies next, and a reader that hears servers 2 to 5 returns the old value. No two servers are ever faulty together.

**Cause.** A client leaves a response out if another names a later incarnation of its sender. A liar can name its own next one, or a far later one, which looks as if the others had missed a notice.

**State: open.** `former_liars::also_one_that_was_dated_ahead` is expected to fail. The write must still be under way when the liar is in sync again. A new key for the former liar prevents it, since no response counts in the next epoch.

By reading, a read that counts the liar's word for a version that is being committed has the same hole.

**A cure, which has not been built.** Responses would name each member's nonce beside its incarnation, and a vote would not count if m − 3f + 1 other voters name another start than its own. The former liar has caught up from m peers that had recorded
its restart. So m − 2f of the other voters have committed only afterwards, and at most f − 1 of those lie. A true start is known to all but 2f − 1 peers, so beside a liar and cut links a correct vote could be left out. Every response would grow, and every
scripted liar would have to name its true start, or its story would no longer show anything.

**What no rule can cure.** Two servers that lie in turn during one call. A write is complete at servers 0 to 3, and a read hears 4 and 5, which have missed it. Server 2 reports the old value, and stops lying. Later server 3 does the same.
The reader has then seen just what it would if nobody had written, and 0 and 1 were dead. There it must return the old value (P19). So the bound must count every server that lies at any time during a call. This story needs less than that.
