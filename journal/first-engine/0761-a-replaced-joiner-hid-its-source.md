# 0761. N761 and N762: a replaced joiner hid the source before it

**How they showed.** In seeds 1000112392 and 2000111274 at `e132dd3`, a call never ended and a member stayed `CatchingUp`. Both were at 4+2 with one liar and no lost data, and no answer was wrong.

**Cause,** the same in both. A joining member was replaced before it had caught up, and another member restarted. The second joiner then had three peers that had caught up, the restarted one, and the liar. By
[L20's rule](0120-a-joiner-and-an-old-disk.md) it needed a fifth witness. It asked only the latest source, which was none, though the source before that was up and had caught up. The restarted member waited for the joiner in turn.

**Fix** (`member/witnesses.rs`). The position's sources count as one witness if each is at or below the member's version, from the latest back to the latest that had joined. A source that was still joining now answers
`ListDigests`, and says so.

**Why that is safe.**

- The rule only adds a fifth witness to m peers that are at or below. Those are enough by themselves within the bound, and at every other code. So nothing changes there.
- With f+1 faults at 4+2: a complete version was acknowledged in 4 of 6 positions, so by 3 of the 5 witnesses, of which 2 may be faulty. If the third is the joiner's position, then the server that acknowledged is the joiner, or
  in the line, or came before the source that had joined. In each case one of those has the version.
- A source can leave the middle of a line in two ways. A thirteenth can push it out, so under a full record a line is only one source long. Or it takes a position again, which follows a sync check of all members that stay.

**Tests.** `a_replaced_joiner_does_not_keep_its_successor_from_catching_up` fails without the fix (mutant `no_line_of_sources`), and both seeds pass with it. `no_seed_that_has_stalled_stalls_again` still replays them, though their schedules have changed since.
`an_earlier_source_is_no_witness_to_what_a_replaced_joiner_has_acknowledged` fails if the older source counts by itself (`line_omits_joiners`).

**Cost.** `Digests` has `has_joined`, and the wire's version is 8. If a source of the line is silent, L20's wait remains.
