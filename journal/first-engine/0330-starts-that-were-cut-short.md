# 0330. N330: starts that were cut short still hid a stale disk

**How it showed.** As in [L18](0118-stale-disks-that-went-unnoticed.md), two stale disks were believed, and a block changed under its holder. There were two ways.

- The first disk made two starts that nobody heard of. The notice of the second arrived after the other disk had run, and had a higher number than that disk's.
  It replaced the missed start at every peer, and the first disk knew its nonce.
- The other disk made three starts that one peer each heard of. No two peers then had the same start, so those that were emptied afterwards learned none.

**Cause.** The peers recorded a start as soon as it was announced.

**Fix** (`member/starts.rs`). They record it when the member asks for digests or listings, which it does only after it has durably rejoined. It serves no client
until m peers have answered such a request. A good disk therefore knows every start that a correct peer has, and its list of unfinished starts is deleted.
For the same reason a member can now learn the latest start that f+1 peers have *reached*: a liar's claim below a true start does no harm.

**Tests.** `a_stale_disk_is_noticed_though_its_last_notice_arrives_late` and `a_stale_disk_is_noticed_though_its_peers_have_heard_of_different_starts` fail without
the fix. `a_start_that_was_cut_short_does_not_make_a_good_disk_stale` guards the other side, with the mutant `announced_start_counts`.

**Cost.** One more write of metadata at each peer for each start. A group's metadata on disk has lost a field. No message has changed.

**A test that changed.** The unit test of a start that was cut short had peers report that start, which they no longer do. Its half about a good disk is now the story above.
