# 0890. N890: a liar's tag outlived its restart, and an acknowledged write was lost

**How it showed.** In a story with a correct holder. Server 4 keeps nothing of a write, and gives good tags in the name of a later incarnation. It then restarts, is correct again, and is in sync, with every peer's confirmation.
The other Prepares reach servers 0 to 3, which commit on their own tags and that one. The write is acknowledged, and server 0 loses its disk. Three pieces of the new version are left, and two of the old. No two servers are ever faulty together.

**Cause.** A member counted a tag of any incarnation at or above the one on record, so that it could miss a notice. A restart thus withdrew only the tags that were dated truly. Random seeds did not show it, since their liars reform under a new key, and so in a new epoch.

**Fix.** A tag names its giver's whole start, with the nonce, and the MAC covers that. It counts if that is the start on record. To compare the incarnation alone would not do, since a liar can foresee its next one.

A member may have missed a notice, and be unable to reach its sender. So a later start also counts if f+1 peers pass on just that one. They pass on only the nonces of notices that they have had from the giver itself. A member that refuses a Commit
with a later start asks its peers again. And a writer replaces a tag that some member has refused even by one of a lower incarnation, or it would keep the false one for ever.

**Why it is safe.** The rule counts fewer tags than before, and no others. A member that has recorded a server's restart has a start that nobody knew before it. Any later one that it counts is on record at a correct peer, and so was taken after that restart, unless its notice came late ([N893](0893-a-notice-that-comes-late.md)).

**Tests.** `former_liars::a_tag_that_was_dated_ahead_does_not_outlive_its_givers_restart` failed before the fix. It plays both codes. The mutants are `tags_may_be_dated_ahead`, `tags_dated_ahead_are_kept` and `missed_starts_are_not_asked_about`.

**Changed tests.** The liars of the simulator and of `hostile.rs` gave their tags the highest incarnation, so that they always counted. Such tags would now be harmless, so they name the start that the receiver has on record, or most members do.
The measurement of a server's intake asks the server for its peers' starts. No assertion has changed.

**Cost.** The wire format changes (`stonework-data/8`): a tag and a response with tags grow by 12 bytes each. A member that has missed a peer's notice, and cannot reach that peer, refuses its tags for up to 2 s, and for as long as it cannot reach f+1
other peers that have the notice. The write needs that member only if it is short of m other acknowledgements. Nothing was timed.

**What no rule can cure.** Whoever has taken a server's key can make tags for any start. A server that was compromised needs a new key, which ends all its tags with the epoch. [N891](0891-an-acknowledgement-that-was-dated-ahead.md) is the same lie in an acknowledgement.
