# 0893. N893: a liar's notice comes after its restart, and its false tag counts again

**How it showed.** In N890's story, with one more message. The liar signs a notice of the start to which it has dated its tag, and the network holds that up until the liar has restarted and is in sync. Its peers then record it, and count the tag.
One lost disk destroys the acknowledged write.

**Cause.** A member takes any higher notice for a later one. The former liar outbids it only at its next cycle of anti-entropy.

**Fix.** A member that has just started counts no tag of a peer, and disputes its votes, until that peer has named its start in a response. Now the same holds after every new notice of that peer. The response must name the very start on record,
and repeat the step of the request, which is the sum of the peer's nonces that the member has recorded. Until then the member tells neither clients nor peers that start's nonce, and does not confirm it.

**Why it is safe.** It only counts fewer tags and votes. A former liar is in sync only once every peer has recorded its restart. From then on each peer's sum includes a nonce that the liar could not foresee, or the peer has restarted and has a new task.
So whatever start a peer accepts afterwards was named after the restart. The nonce on record alone would not do as the step, since the liar knows that of its own late notice.

**Why calls end.** A member that records an announced notice asks its sender at once, and again at its ticks. A late notice keeps the former liar's true tags from counting until its next cycle, as it did before.

**Tests.** `former_liars::nor_does_one_whose_notice_comes_late` failed before the fix, and `nor_if_that_notice_comes_in_a_response` fails without the check of the step. The mutants are `late_notices_count` and `late_responses_name_starts`.

**Changed tests.** The simulator's liars answer with the notice that the requester has on record, or their tags would stop counting after their first notice. The unit tests' `hear` also has each peer name its start. No assertion has changed.

**Cost.** No format changes. A restarted server's tags and votes count at a peer one round trip later. If that peer can be reached but cannot reach the server, they do not count there, and the server stays unconfirmed. Nothing was timed.

**Left.** A liar's late listing, or its late word on another's start, still counts when it arrives. Like any lie, it then counts against f for the catching up that it meets ([N892](0892-liars-in-turn-during-one-call.md)). That is by reading.
