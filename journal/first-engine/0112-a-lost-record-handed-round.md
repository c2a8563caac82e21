# 0112. L12: after a restore, one server's late record made a group lose a write

**How it showed.** Only s5 has the old manager's last record, which moves a shard to s6. After `resume`, s5 gives it to its peers and not to the manager. Writes land on s6 while s4 is down. s5 changes its address,
and the manager signs the old members anew, without s6. Two of four acknowledged blocks could not be read.

**Cause.** What a server had shown to the manager did not stay true: it went on taking the lost manager's records from anyone.

**Fix.** A server that has the proof of a [term](0113-every-start-is-a-term.md) takes no record of an earlier term from a peer or a client, and during a recovery none at all. It withholds the record, and shows it in its next report.
The manager adopts it and sends it to all, unless it has signed a later one. So the manager alone orders the two histories. It signs for a group only once m members have promised, of which m-f are correct,
and the other 3f are fewer than the m+f that a write needs.

A listing or a page of digests that comes with a withheld record of a volume counts as not received, since it would otherwise vouch for a fence that the member lacks. A volume's first record is taken from anyone, so an empty disk still catches up.

Having the manager act on a status with a higher epoch leaves the race in which it signs first. Having records name the revision that they were made from would need a rule for merging two lists of members. Neither was kept.

**Tests.** `control_plane.py forgotten-member`, and `forgotten-member race`, in which no server can tell the manager in time. The story `a_lost_record_that_a_liar_hands_round_goes_to_the_manager_and_takes_no_effect`, with the mutant
`lost_records_are_relayed`. `a_start_needs_the_promises_of_m_members_and_no_admin`.

**Cost.** A server that has heard of a term, and still lacks a record of an earlier one, waits for the manager and cannot get it from a peer. The manager sends the first page of records together with the proof. A client that a liar has given a
lost record stalls until the manager has seen that record.
