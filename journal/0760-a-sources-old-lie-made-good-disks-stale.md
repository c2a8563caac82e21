# 0760. N760: a source's old lie helped the next liar to have good disks set aside

**How it showed.** Seed 13758 at `8a573cc`: after a power cut, three correct members of a 4+2 group took their disks for stale, and none could ever catch up. No two servers had been faulty at once, and no answer was wrong.

**Cause.** A lying source [stood in](0153-a-move-that-stopped-a-group.md) for a peer as its successor rejoined, and passed on invented starts. A peer's claims are forgotten at its next notice, but a source sends none. So when that server
had gone and another began to lie, the successor had f+1 claims, and kept the invented starts. Together with the liar it then convinced the others.

**Fix.** A member forgets its source's claims as soon as it has rejoined. It has by then learned what m servers had to tell.

**Tests.** `a_source_that_lied_as_it_stood_in_does_not_help_the_next_liar_to_invent_a_start` fails without the fix. The seed passes with it. The rule has no mutant, since no story of the simulator plays it.

**Cost.** None.

**Left, by reading.** The two liars can still add up if the first stops and the second begins within one rejoining.
