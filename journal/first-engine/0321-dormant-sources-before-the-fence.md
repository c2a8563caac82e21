# 0321. N321: joining members brought a dead write back from dormant sources

**How it showed.** In a story at 4+2. Two dormant sources, one member and a liar hold a dead write B, and a close has missed it, as it may. Two members are replaced in turn.
A fenced client shows each joining member the volume's old record, and the liar then sends a Vouch. Both reconstruct B, which is then held by enough members to be committed.

**Cause.** The fix of [H12](0152-dead-sources-block-a-close.md) has a member refuse a dormant source's pieces for a version of an older generation. It went by its own record of the volume,
and a peer's Vouch, unlike a client's, is served before the member has learned the fence.

**Fix.** While its group has dormant sources, a member begins no reconstruction for a Vouch until it knows the fence.

**Test.** `takeover::nor_at_joining_members_that_have_yet_to_learn_the_fence` failed before the fix. The mutant is `vouches_before_the_fence`. The stories that share its first steps got a fourth spare server.

**Cost.** Such a Vouch is sent again. No format changes.
