# 1021. N1021: a liar's bad tags kept a starved holder from asking for the steward

**How it showed.** In a random run at 4+2 whose liar named false nonces, a holder's write never ended. One member had no budget left for it, so it needed the liar's tag. No answer was wrong.

**Cause.** Such a holder asks for the steward after 30 s, unless its write has m+f tags. That count included a tag that was in dispute, on which the writer does not reveal its secret, and a forged one, which the members refuse. So a liar that
gave such tags did more harm than a silent one. The manager fences nobody on one member's word, so nothing else ended the wait. [N891](0891-an-acknowledgement-that-was-dated-ahead.md) only added a way to cause a dispute.

**Fix** (`client/write.rs`). The write is also starved while its tags are in dispute, or while f+1 members have refused its Commit and have not committed since. Some member that is there must still lack room for it.
Time in which it had good tags does not count.

**Why that is safe.** It only asks for a new generation. It takes a quota's refusal and 30 s without m+f good tags, as before. A liar's refusal of a Commit is not enough.

**Tests.** `over_quota_at_one_server::also_if_the_other_gives_disputed_tags` and `also_if_the_other_gives_forged_tags` failed before the fix. The mutant is `bad_tags_end_starving`. Their setup is that of the older test in that file, which is now a function.

**Cost.** Such a holder is now fenced, as it is beside a silent member (H24).
