# 2062: Which side of a failed move goes

A move must end, since a group with a former member replaces no other. It must not cost a copy. And only the joiner, which may lie, knows how far it has come. The options were weighed by reasoning, and only the chosen ones were built.

## How a joiner is dropped

| option | verdict |
|---|---|
| Dismiss the leaver, as before. | Safe within the bound, but it deletes a healthy copy and leaves the faulty joiner in the group. |
| Abandon the joiner, as an admin may a dead member. | Unsafe. A slow joiner is correct, and may have signed for a segment that one member has missed and a liar has dropped. A timer would then lose data. |
| Keep several former members as sources. | Safe, but it changes the group's record and every reader. |
| **Let the two change places.** | Chosen. Both stay sources, and the leaver's old seat joins the abandoned ones so that its receipts count. The usual rule ends the move back, and a new move follows. No format changes. |

A move is turned round only once, which the record shows. If the returning member fails too, the unfinished copy goes once n − f members are whole, and the returning member is replaced. Two stuck servers would otherwise swap for ever.

## When

| option | verdict |
|---|---|
| Progress by `stored_parts`. | It falls with trims and deletions, and a liar meters it out. |
| One deadline, from the size and a least rate. | A hung joiner would hold a real shard for days. |
| **That deadline, and 20 minutes without a rise of the server's count of rebuilt parts.** | Chosen. The count is the whole server's, since its shards share one throttle. Lying about it gains no more than the deadline. |

The least rate is low, 1 MiB a second, because a false verdict throws work away. The price is that a careful liar can hold the move of a 300 GB shard for about three and a half days, in which that group replaces no other member. `server remove --force` ends that.
Limits double with each failure in a group, and a slow joiner stays if the shard has nowhere else to go and no more urgent move waits.

## What remains

- The clocks are in memory. A manager that restarts more often than they run out gives no joiner up.
- A dead leaver is let go when its joiner is given up, so its removal can end before the next joiner has the data. Health stays degraded until then.
- A joiner that falsely says that it is whole is believed. It is one of the group's f faults.
