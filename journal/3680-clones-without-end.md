# Clones without end

An independent test, by a model, drove the CSI driver as a platform would, and met two limits of the volume's record that no user can see.

- A claim with 256 clones could have no snapshot. The API clones a volume by way of a snapshot, and each such snapshot stayed as an unnamed pin.
- After 16 restores in a row, a snapshot was `ready_to_use` and could never be restored. Only the clone checked the depth, and flattening the volume does not help a snapshot that exists.

## Pins

| option | why not, or why |
|---|---|
| Raise the limit of 256 | The record must fit a server's row, and every commit signs and sends it. 10,000 is out of reach. |
| Reuse the last pin if the volume is idle and its commit is the same | It misses an attached image. A holder answers each demand for a pin with a new commit, though nothing has changed. |
| Reuse a pin with the same root and catalogs | It failed its test: the root also has hints for the cleaner, and those name the last pin. |
| Reuse a pin with the same top page and catalogs | Chosen. What a clone reads follows from those alone, whoever has written them. The API's steps stay as they are, and the new pin goes with its snapshot. |

The older pin must have an heir already. A proposal that drops a pin is made only when it has none, and is never taken back. A snapshot that a user has named is never put in the place of another, since `volume show` would name the wrong parent.

A source that changes between its clones needs a pin for each, so there the manager flattens. The first design flattened each new clone once the source had 128 unnamed pins. That would have copied all 10,000 clones of one image,
if the image happened to have such a past. So the manager looks for the pins with the fewest heirs instead, and does that when a snapshot is asked for, which is the only thing that needs the room. From 192 on, a further clone of the volume waits, and the last 64 are left to snapshots.

A tenant made 10,000 clones of one detached volume through the API, 16 at a time, on six servers of the dev profile and a heavily loaded machine. None was refused, they kept one pin, and a snapshot then took 0.1 s.
The first thousand took 21 s and the tenth 94 s. A profile showed the manager going through the tenant's volumes: for doubtful names in each of a clone's requests, and for the quota in two of them. It now does the first only after a restore, and in one further run the tenth took 50 s. The second remains.

## Depth

| option | why not, or why |
|---|---|
| Flatten each clone that is deeper than 12 | A thousand clones of one deep image would all be copied, though none of them makes the chain longer. |
| Keep a snapshot `pending` until its volume is flat | A rollback, a cancelled flattening and the deposing of a holder that owes a pin would each need a rule. |
| Flatten when a deep volume gets a snapshot, and refuse one at 16 until that is done | Chosen. It stores nothing. The command and the API repeat the request. |

Neither flattening of the last option makes the snapshot that caused it shallower, so a chain that is restored at once, again and again, does wait once in 16 steps. Snapshots that an earlier release took at depth 16 can be cloned, to depth 17.

## Errors

The same test asked for distinct codes in place of `in_use`. Programs are told to match on `code`, so it stays, and the distinct word is a further field, `cause`.

## Readers of snapshots

Each attachment of a snapshot fetched and checked its volume's record at every revision, which was measured at 1.5 ms. It needs few of them: those that change a group, a limit, the grants' epoch or an older snapshot.
The one user of the rest was `server remove`, which waits until every reader has a certain revision. That now names the revision, and the readers follow up to it.
