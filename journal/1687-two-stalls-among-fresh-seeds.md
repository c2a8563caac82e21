# 1687. Two stalls among fresh seeds

**The problem.** A search of fresh seeds on 24cdab4e ended some as `Stall` or `Thin`. Each could be the product's fault, or the simulator's.

| seeds | verdict | cause | what changed |
|---|---|---|---|
| 1002047981234 | a call does not end | an opening that was given up | the manager |
| 2048115934, 3597501255 | the replacement does not end | a liar's litter | the simulator's manager |
| 2047934504, 2048027948 | thin | a joiner whose rows went back discarded its pieces | the server (e03c3055) |
| 1002047900280, 1002047970392 | a call does not end | a sharer's trim of 8 PiB looked at 4 GiB a round | the sharer (e752f0d1) |

## An opening that was given up

The last sharer asks to open the volume. While the manager makes that record, another host is attached, so the sharer gives the opening up and writes to the shared log again. The record then fences the log, and names the sharer as its closer.
If the other host has left by then, each waits for the other: the sharer may not open before a close has settled its entry, and the manager expects that close from the sharer. No server need be faulty, and no data is at risk.
By the code, the real manager would have ended the wait with the holder's grace, 180 s.

The sharer does petition to share, and the manager took that as a sign of a dead opening in every mode but sole mode. That condition is deleted.
The price is that a petition which arrives very late fences its own node as the holder. The holder then opens the volume again and loses no write, which a test shows.

The other option was for the sharer to close the log itself. But its commit discards the stamps that say whether its entry counted, so it would have needed a second kind of close.

## A liar's litter

A lying holder commits a segment that one member lacks, and fills that member's quota before the rebuild ends. With a silent server beside it, only four members of six are whole, so the former member stays.

The real manager deposes such a holder after its grace. The simulator's manager had no such rule, and the decision tests had no case of it. Both now have, and each test fails without its rule.
The simulator's rule is the narrower: the user must be a liar, and the member correct. It acts only after 180 s of a calm wait, so it changes no schedule before the stall.

**A wrong guess.** Litter that is spread evenly does not show this, since it leaves each member just the room for what it lacks. The liar must go on when the others refuse.
