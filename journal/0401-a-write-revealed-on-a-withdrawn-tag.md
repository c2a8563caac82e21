# 0401. N401: a write is revealed on a tag that has been withdrawn

**How it showed.** In two stories at 4+2, with one fault at a time. Member 0 gives its tag for a sharer's write B, is rolled back, and catches up before any peer has the Prepare.
So it keeps no [placeholder](0108-a-dead-sharers-write.md). The writer still counts that tag, reveals B and dies. Member 1 is replaced, and the joiner hears only one holder of B, so it
keeps none either. Those two, the member that missed B and a liar then make up a floor below B, and the liar finishes B over the later, acknowledged write.

**Cause.** The placeholders' count assumes that m correct members held B at one moment. But a response with tags names only its giver's incarnation, so a writer cannot tell that one is outdated.

**State: open, and no fix has been tried.** Tags could name all incarnations, as reports do, and the writer could reveal only on m+f tags without a dispute. Then either a peer's tag
shows member 0's to be outdated, or that peer had B before member 0 asked for its listing. That changes the format and the path of every write.

**Tests.** `nor_if_a_holder_was_rolled_back_before_the_others_had_the_write` plays the wrong answer, with the dead writer's Prepares sent by hand.
`no_write_is_revealed_on_a_tag_that_has_been_withdrawn` shows that a correct writer does reveal in that state. Both are expected to fail.
