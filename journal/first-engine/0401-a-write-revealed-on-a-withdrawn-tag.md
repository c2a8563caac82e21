# 0401. N401: a write is revealed on a tag that has been withdrawn

**How it showed.** In two stories at 4+2, with one fault at a time. Member 0 gives its tag for a sharer's write B, is rolled back, and catches up before any peer has the Prepare.
So it keeps no [placeholder](0108-a-dead-sharers-write.md). The writer still counts that tag, reveals B and dies. Member 1 is replaced, and the joiner hears only one holder of B, so it
keeps none either. Those two, the member that missed B and a liar then make up a floor below B, and the liar finishes B over the later, acknowledged write.

**Cause.** The placeholders' count assumes that m correct members held B at one moment. But a response with tags named only its giver's incarnation, so a writer could not tell that one was outdated.

**Fix.** `Tags` names all the incarnations that its sender knows, as reports do. A sharer reveals its secret only on m+f tags without a dispute, and asks both sides of a dispute again.
A request for a listing carries its sender's notice. So either a peer's tag shows member 0's to be outdated, or that peer had B when member 0 asked for its listing.
The [largest set without a dispute](0160-a-cancelled-vote.md) counts, so a liar cannot cancel a correct member's tag. Holders' writes are as they were.

**Tests.** `nor_if_a_holder_was_rolled_back_before_the_others_had_the_write` and `no_write_is_revealed_on_a_tag_that_has_been_withdrawn` were expected to fail, and now pass. With the mutant
`withdrawn_tags_count` they fail as before, the first with the wrong answer. The first also catches `disputed_tags_are_not_renewed`. `a_liar_that_disputes_tags_does_not_stall_a_sharer` checks progress.

**Changed tests.** The first story sent the dead writer's Prepares by hand, so no rule of a correct writer could have saved it. A correct sharer now makes that write. The losses, the liar's
attack and the final assertion are the same. Scripted liars fill the new field so that their tags count as before. The simulator's liars sometimes dispute all other tags, and the hostile peer cuts the list short.

**Cost.** The format changes: each response with tags grows by a list of four bytes for each member. A sharer whose only m+f tags are in dispute waits for a retransmission. A member that has restarted
disputes each peer that it has not heard from since, so if f others are down, sharers' writes wait until it has ([0500](0500-a-dispute-with-an-unheard-peer.md) ends that). Nothing was timed.

**What is left.** A lying sharer can reveal its secret on any tags, so its unfinished write can still appear after a later one. It could as well write again.
