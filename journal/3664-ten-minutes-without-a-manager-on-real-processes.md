# Ten minutes without a manager, on real processes

[3361](3361-spare-space-is-lent-by-copies.md) gives a guest room for twice what it has lately written, and had played a manager's absence only in simulation.

Ten guests wrote 16 KiB at random through fio and NBD, to six servers in memory, at rates that fall as 1, 1/2, 1/3 and so on. The busiest opened last, and so got least unasked. The manager was then killed for 615 s.

| they had kept their rates for | the busiest, KiB/s | outlasted 600 s | the longest write |
|---|--:|--:|---|
| 9 minutes | 336 | **5 of 10** | Five waited for the manager, from 554 to 584 s on. |
| 15 minutes, beside 20 idle holders that take most of the room that is given unasked | 160 | 10 of 10 | 0.35 s, on a busy machine |

No write failed in either run.

**The wrong guess** was 3361's, that seven minutes at a rate earn room for ten. That is what the fading sum gives at the moment of a commit. But the manager dies up to a commit's interval later, a top-up of less than a sixteenth is left out, and parts are not full.
We take those for the cause, since the five stalled at the same time though their rates differ sevenfold. The manual now says a quarter of an hour.

Three times the sum in place of twice would shorten that, by calculation to about six minutes, and have the servers allocate half as much again for every busy guest. It was not changed.
