# 0891. N891: a liar's acknowledgement outlives its restart

**How it showed.** In a story at 4+2. Server 4 acknowledges a Commit without carrying it out, in the name of its next incarnation. It restarts and is in sync before the Commit reaches any other member. Servers 0 to 2 then commit, and the
write is acknowledged. Server 2 lies next, and a reader that hears servers 2 to 5 returns the old value. No two servers are ever faulty together.

**Cause.** A client leaves a response out if another names a later incarnation of its sender. A liar can name its own next one, or a far later one, which looks as if the others had missed a notice.

**Fix.** A response names each member's nonce beside its incarnation. Two responses are also in dispute if one names another start of the other's sender than that sender does, unless f+1 other voters name just the sender's.
As before, a client counts the largest set without a dispute, and asks both sides again. The one rule covers acknowledgements, reads, early reads, scans, and the tags on which a writer reveals its secret.

**Why it is safe.** It only counts fewer responses. Say that at most f servers lie during the call, and that one of them votes, restarts and gets in sync. It could not name that restart's nonce. If it names a start that f+1 voters name too, a correct
peer has had that on record. That peer has since confirmed the restart, which therefore has a higher incarnation, and the old rule applies. If it names any other start, every correct voter disputes it.

**Why calls end.** A correct member's start is on record at m of its n − 1 peers. So among m correct voters at least m − 2f ≥ f+1 name it, at both codes, whatever a liar adds. Voters that answered before the restart are asked again.

Two stalls had the same cause, and are mended with it. A writer now replaces a disputed tag even by one of a lower incarnation. A closer does the same with a list, if that answers a later request: it had ignored the former liar's true lists for ever.

**Where the lie gains nothing.** A close never compares one server's incarnation with another's word, and allows for f false lists however they are dated. Nor do the answers to a member that rejoins or catches up bear a date that the liar could choose,
except its signed notice, which its restart must outbid. That is by reading. [N893](0893-a-notice-that-comes-late.md) is about a notice that comes late.

**Tests,** in `former_liars::`. `also_one_that_was_dated_ahead`, `a_read_counts_no_vote_that_was_dated_ahead` and `no_write_is_revealed_on_a_tag_that_was_dated_ahead` fail under the mutant `responses_may_be_dated_ahead`, which is the old rule.
`a_close_ends_with_the_former_liars_true_lists` fails under `lists_dated_ahead_are_kept`. `all_must_know_a_start` shows that the exception for f+1 is needed.

**Changed tests.** Liars used to give themselves the highest incarnation, so that their votes always counted. They would now be harmless. So the simulator fills in the start on record, for random and scripted liars alike (`claimed`), and their
notices have nonces. The liars of `retired_key` and the lie `forget` name it themselves. In `nor_if_a_holder_was_rolled_back_before_the_others_had_the_write` the writer had to reveal its secret on a tag from before the liar's restart, which was this bug.
There the writer may now ask the former liar again, and the story still catches both its mutants. No assertion has changed. N890's story now passes on the writer's rule alone, so `a_member_counts_no_tag_that_was_dated_ahead` shows the members'.

**Cost.** The wire format changes, within `stonework-data/8`: a response with a vote or with tags grows by 52 bytes at 4+2, and by 100 at 8+4. A client compares all pairs of voters, also when all agree. A member that has restarted during a call
may cost that call a retransmission. Nothing was timed.

**Ideas that were not built.** Comparing incarnations alone fails, since a liar can foresee its next one. To count only starts that the client knew beforehand would cost each client's first call a second round. A connection does not
bound a vote, since the client need not learn that it has ended. To demand that all voters name the very same start would stall a write beside one cut link and one silent server.

More than f liars in turn during one call are [N892](0892-liars-in-turn-during-one-call.md).
