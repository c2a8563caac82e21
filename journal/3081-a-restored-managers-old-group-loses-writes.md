# A restored manager's old record of a group loses writes

## The problem

A volume's records are stored as proposals in its log, so a restored manager finds the newest before it serves anybody. A group's records are not. The manager relearns
those from the servers' reports, and serves petitions meanwhile. It may so hand out a volume's newest record together with a group's old one.

The simulator's stand-in kept its groups through every restore. [With the real manager](3080-the-simulator-runs-the-real-manager.md), three of the first 21,500 seeds
lost or skipped an acknowledged write, and one stalled. There are two ways.

1. **A closer drops a write that a joiner has signed for.** A member is replaced, and the holder stores a segment with the joiner's receipt. The manager is
   restored, or starts on an old snapshot of its disk. The holder dies. Its successor meets a receipt of an unknown seat and asks the manager, which knows no better. So it
   takes the notice for a liar's. No server need be faulty.
2. **A new holder counts the receipt of a member that has left.** The volume's record names the new epoch, and the holder gets the old record of the group. The leaver lies, and
   still gives receipts. The write is acknowledged with four receipts that count, and the next closer drops it. The stall was this too: the joiner refused such a certificate.

Either needs an opening before the servers have shown the group's record. That is a short time after a start, or a long one if the servers reach the manager later than the hosts do.
Neither has been seen on real processes.

## The options

- **Store groups' records as proposals too.** That is the rule which would delete the others. But a group has no log, and it would change the formats.
- **Serve no opening until m members of each group have reported.** Every start would delay every opening, and a volume with one dead group could not be opened at all. It
  would also miss a holder that shows the members the new record only after they have reported.
- **Count a record as unknown while it names an epoch that the state lacks.** If that group's record was lost before any server had it, the volume would wait for good. It also
  misses the first way, in which no commit need have named the epoch.
- **Have the closer ask the members,** for the first way. Whoever signed was shown the new record. At least m − 1 of the members that the closer knows are correct and have signed, so any m answers
  include one. It costs nothing unless a certificate has an unknown seat, and a liar who invents one costs the closer one round.
- **Hold an opening while the record names a later epoch than the state has,** for the second, but only until m members have reported nothing newer.

The last two were built. Each has a story and a mutant: `closes_with_restored_group` and `opens_with_old_group`.

## A leak of the same kind

A later seed left a shard for good on a server that had joined a group and left it again since the back-up. The restored manager sent a group's record only to the servers that it knew
to have been members. It now also sends it to any that reports a share of the group (`forgets_leavers`).

## What remains

The closer asks the members of the group as it knows it. If most of those have left and lost their disks since the back-up, it waits or learns nothing. And a group's record that
reached a holder but no server before the manager was lost is unknown to all who could tell.
