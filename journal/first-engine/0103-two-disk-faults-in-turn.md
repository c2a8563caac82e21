# 0103. L3: two disk faults in turn destroyed an acknowledged write

**How it showed.** A is acknowledged by five servers. B is prepared at the same five, and only server 3 commits it, which drops A there.
Server 0 is restored from a copy without B, and `status` says `ok`. Server 1 then loses its disk, and A and B have three pieces each.

**Cause.** Catching up restores committed versions that most members have. Nothing made a peer look for its lone commits when a server
restarted, and a peer that had missed the notice could still commit on the lost disk's tags.

**Fix** (`member/confirmation.rs`). A member that has recorded a notice runs a cycle of anti-entropy that covers every Commit. When its resyncs
have ended, and during a move the member lacks nothing, it confirms the notice. A server is `InSync` only when all its peers have confirmed, and until then
`Unconfirmed`. `status`, `can-stop` and `server list` demand `InSync`. The planner accepts `Unconfirmed`, so a dead or lying peer stops no move.

A liar can send notice after notice. So 16 cycles may be hurried, and then one in each usual interval. The others begin as after a missed write,
and rest as routine cycles do. Their resyncs hold up only the confirmation (`Duty::Confirmation`), and newer notices wait until those have ended.

**Tests.** `successive_losses::` (five fail without the fix) and `lab/reproducers/successive_losses.py`, on real processes. The mutants are
`confirms_without_comparing` and `in_sync_without_confirmations`. `endless_notices::` plays the liar, with the mutant `every_notice_is_hurried`.

**Cost.**

- Each start of a server costs one cycle of digests at each peer. That was not timed.
- While one member of a group is down or withholds its word, a peer that restarts or joins does not show as in sync
  ([0200](0200-unconfirmed-beside-a-dead-peer.md)).
- Formats: `IncarnationRecorded` has `is_confirmed`, `SyncState` has `Unconfirmed`, and the metric `server_groups` has the label `unconfirmed`.

**Tests that changed.**

- The simulator no longer excuses a loss "in quick succession". In every run the next fault may follow as soon as the server says that it is in
  sync, and no sync check is ordered in between. Where a group has a dead or lying member, its waits accept `Unconfirmed`, which demands all that
  `InSync` did. So do the waits for a joining member in the scripted attacks and in `by_hand.rs`, as the manager does.
- `overfilled_members::`, `unlisted_commit::`, `failed_joiner::` and `a_joiner_catches_up_though_the_volumes_budget_is_used_up` expect `Unconfirmed` of a joining
  member beside a full, cut-off or silent peer, for the same reason.
- `missed_notice::` waited until the server was in sync while a link was down, and then saw its old tags refused. It now demands that the server is
  *not* in sync while the link is down, and that the tags are refused once it is.

**Later attacks.** `losses_after_recovery::` mixes missed Prepares, full peers, lone commits, broken links, a move and two turns of f damaged disks, and empties f more disks as soon as all members are in sync.
It keeps 500 such stories. One run of 20,000 at 4+2 and 4,000 at 8+4 lost nothing.
