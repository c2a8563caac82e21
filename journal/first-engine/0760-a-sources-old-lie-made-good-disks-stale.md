# 0760. N760: a source's old lie helped the next liar to have good disks set aside

**How it showed.** Seed 13758 at `8a573cc`: after a power cut, three correct members of a 4+2 group took their disks for stale, and none could ever catch up. No two servers had been faulty at once, and no answer was wrong.

**Cause.** A lying source [stood in](0153-a-move-that-stopped-a-group.md) for a peer as its successor rejoined, and passed on invented starts. A peer's claims are forgotten at its next notice, but a source sends none. So when that server
had gone and another began to lie, the successor had f+1 claims, and kept the invented starts. Together with the liar it then convinced the others.

**The first fix** forgot the source's claims once the member had rejoined. The two liars could still add up within one rejoining, which lasts for as long as 2f peers are away.

**Fix** (`member/starts.rs`). The source is told of the member's notice only when m − 1 peers have recorded it. Its starts count only in a response that shows that notice, only together with the claims that were at hand
before it was asked, and are not kept.

**Why that is safe.**

- Nothing less is learned. A member that rejoins with its source's help has still weighed the claims of m servers together, so it learns every start that m servers have recorded.
- A false start takes f+1 claims. If one is the source's, the other f were made before the source was asked, by peers that have sent no notice since. Those are still faulty, so f+1 servers are faulty at once.

**Tests.** `a_sources_old_lie_does_not_count_with_the_next_liars` and `nor_does_a_sources_old_lie_that_arrives_late` play it within one rejoining. The mutants are `claims_of_sources_are_kept` and
`source_seconds_later_claims`. `a_source_that_lied_as_it_stood_in_does_not_help_the_next_liar_to_invent_a_start` is unchanged.

**Cost.** A member that needs its source rejoins up to one pause between announcements later.

**Left, by reading.** A *member's* claims stand until its next response, its next notice or the next epoch. So one that has lied, and is then merely switched off, still counts as faulty for this rule.
