# How groups' records could be kept from forking

This is the first design for [the loss](3240-a-restored-manager-replaces-a-member-twice-and-loses-a-write.md). [3300](3300-a-groups-members-decide-its-records.md) says what was built, and where that differs.

## The problem

A lost manager has signed record A of a group, with joiner 6. Its successor has not heard of A, and signs B, with joiner 7. A holder counts 6's receipt under A, and a closer judges it under B.

A write is acknowledged under A once n − f servers have taken A. The successor signs B once m members have reported nothing newer. Those sets share a correct member, but nothing puts its two acts in order. A report promises nothing.

## What does not cure it

- **A `Put` names its record, or its seats.** The holder may show A after the members' reports, and before B reaches them. They then hold the very record that the `Put` names, and sign. B outranks A afterwards.
  `a_write_outlives_a_replacement_that_a_restored_manager_makes_again_on_earlier_reports` loses a write so, with the whole write acknowledged before B exists. So no rule about B's members can help, and we did not build this one.
- **The manager keeps A from holders until m members have it.** A holder that has no manager asks the servers for their records. One server that has A hands it over, and a liar would do so whatever we forbade. What is signed must count as known to all.
- **The closer makes do with fewer receipts, or reads the segment.** Beside a liar, B's members have only m − 1 columns. The closer could not tell whether to wait for another.
- **The successor closes every log of the group before it replaces anybody.** A close needs q members and n − f votes. Beside 2f dead servers it is the replacement that makes those possible.
- **A member that has promised a term takes no older term's epoch from a client.** This was our first choice, since the manager would still sign at once. It grew with each case that we tried on paper.
  - If only a holder has A, and no B follows, that holder waits for good. So the member must set A aside, and report it.
  - Revisions must tell terms, reports must name revisions, orders must name the term, and a `Put` must name its seats.
  - A third manager may confirm A while a few members have B, which outranks it when they return. So it must sign A anew.

  That is Paxos, with proposals that every client may act on.

## The design

Treat a group's record as a volume's is treated. **A record that changes a seat is signed only after m members of the record before it have stored it as a proposal.**

1. Before its first record of a group in a term, a manager asks m members for a promise, [to its process](3261-a-term-is-promised-to-one-process.md). They answer with their record and their proposal.
2. It goes on from a newer record. Otherwise it proposes again the proposal of the highest term, and signs it, even if that joiner has died since. The next record may abandon the joiner.
3. A proposal has a domain of its own, so nobody can show it as a record.

| against | why it holds |
|---|---|
| liars | Two sets of m among n = m + 2f share m − 2f members. Each code has m ≥ 4f, so one is correct. A liar cannot forge a proposal. |
| two live managers | That member refuses the lower term, or has shown its proposal to the higher one. |
| dead members | Both steps take m members, as the reports do today. So they work beside 2f dead ones. Each joiner is a member for the next proposal. |
| old or blank disks | They count among the f. A back-up may name members that have long left, so 3f+1 answers must come from disks that remember the group, as for a log. Today 2f+1 do, or none if every log is checked. |
| stored data | A record that an earlier release has signed has no proposal. Today's check of the reports stays for those. |

A `Put` needs no change, since each epoch then has one set of seats.

## What it costs

- A signed type, a table at the servers, and two requests that name no volume, since a group may have none. Every request of the data protocol names a volume today, so the heartbeats may be the better carrier.
- The planner takes a replacement to be done when it decides on it, and so do the simulator's stories. It needs a state for a group whose proposal is out, which holds the joiner's space.
- An empty group moves today on fewer than m members, if the others are gone. It would have to be retired instead.
- **A wrong guess:** we expected it to delete both rules of [3081](3081-a-restored-managers-old-group-loses-writes.md). It does so only if no volume is opened until its groups have promised, which 3081 has rejected. It should replace the vouching for groups, and perhaps their freezing.
