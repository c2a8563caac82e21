# 0116. L16: at 8+4, a dead write escaped a close beside two liars

**How it showed.** In a story, with no lost disk. Eight correct servers hold a dead write B, and three of them have committed it.
Two other holders are replaced, and both joining members catch up without hearing of B. The two liars then second B to a fourth
holder, which adopts it and no longer lists it as pending. The close misses the last two holders, as it may. The new holder reads A,
and later B.

**Cause.** A resync adopted a version on the word of 2f+1 peers, of which only f+1 need be correct. A joining member catches up from m
of its peers, and so can overlook 2f−1. At f = 2 that is all three.

**Fix.** Adoption takes 3f peers (`Code::adoption_quorum`). Then 2f correct members have the version, and no joining member can have
overlooked it. Nothing changes at f = 1.

**Test.** `late_adoption::a_version_that_is_adopted_after_two_moves_does_not_escape_a_close` failed before the fix. The mutant is
`follows_2f_plus_1`.

**Cost.** At f = 2, a version that exactly five peers report is finished by Vouch and Commit instead of being adopted, which needs m+f
members. No format changes. The unit test of the quorums has one more assertion.
