# Counting what snapshots keep

## The problem

A record had the number of live parts of each catalog, but not how many two catalogs share. The holder added them up, so seven snapshots of a volume claimed eight times its data, and the manager never lowered the quota of a volume with pins.
The number must be exact, or full disks stay full after a deletion. It must not be the holder's word either: one that understates it has its quota lowered below what the members store, and the difference is promised to others.

## The options

| option | why not, or why |
|---|---|
| Arithmetic in the record alone | Exact only with a count for each pair of pins: 32,000 for each group at 256 pins. One count for each pin is exact only while the oldest goes first. |
| The members' heartbeats | They include what is not committed, come a second late, and the holder needs the number with each record. |
| The steward counts after a deletion | Each commit changes the number too, so the votes would need it anyway. That makes two mechanisms. |
| **The members count with each vote** | One mechanism. A deletion calls for a commit, which idle, shared and deaf volumes already get from the steward. |

Only the last was built. A catalog's links now carry the live parts below them, so the count is one descent for each pin.
It assumes that the oldest view with a segment has all that any view has of it. A rollback keeps that true by keeping the pin from which it branches.

Members with different records count differently, so a ballot begins again when a pin goes. Without that, f+1 early votes make the others look false for ever (`keeps_ballot_across_pins`).

## Full disks

Refusing a snapshot for lack of room would not help, since a close must serve every request. So a snapshot always succeeds, and may freeze the garbage and the old index pages that the reserves had counted on getting back.
Each snapshot and trim then takes one more part. The rule that ends this is blunt: a change that waits for space, after a cleaning that gained nothing and a refusal by the manager, fails if the volume has pins.

Treating a pinned block as a hole had a trap. A trim that a refused write had replaced was acknowledged, since a hole that stays a hole is trimmed. A pinned block that stays is not (`refused_trim_succeeds`).

## Times

`snap create` on a dev cluster in memory, on 32 cores at a load of 230, with the start of the command:

| volume | median | most |
|---|--:|--:|
| 1 GiB, 3,000 random writes a second, two runs | 146, 196 ms | 318, 730 ms |
| 16 TiB with 1 GiB of data, the same | 173, 175 ms | 342, 357 ms |
| 500 writes a second, snapshots 18 to 37 | 116 ms | 268 ms |
| the same, snapshots 228 to 247 | 115 ms | 241 ms |
| detached | 135 ms | 262 ms |

The guest's slowest write took 17 to 29 ms, with snapshots and without. A cleaning of up to 1 GiB would make a snapshot wait for seconds, so it stops at its next batch. That was not timed.
