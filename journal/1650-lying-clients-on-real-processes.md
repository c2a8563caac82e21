# 1650: Lying clients on real processes

## The problem

The simulator had lying holders and sharers, but it has one volume and a model of the manager. Nothing showed what a liar does to real servers, or to another tenant.

## The choice

The simulator's holder moved to `lab/lying-host`. It needs only a `Session`, so `lie-client` runs the same steps over real links. The fifteen modes of 0.1 became lying sharers, since their callers attack a volume that others are using.
Ten modes are new. The witness is the library itself, kept away from chosen servers by `Node::avoid`. It reads a sharer's block from the log, overwrites one sector, and reads it again after the close.

For fuzzing live nodes we could have ported the rigs of 0.1, about 2,000 lines. Instead the simulator got a hook that lets a fuzzer alter what its liars send, so its judge checks every run.

## What was found

No mode made readers disagree. These broke another promise:

| what a user would have seen | cause | fix |
|---|---|---|
| After a neighbour had hoarded, a quiet guest's first write hung while no manager ran | The neighbour's need took every holder's spare quota, and only a commit gave it back | The manager asks for that commit after 5 quiet seconds |
| A gateway with a limit of 800 MiB had 807 after 2.4 GiB of writes, beside a slow rack | [1300](first-engine/1300-slow-links-take-a-gateways-memory.md): each link kept 32 MiB that nobody awaited | A link gets 512 KiB at a time. What waits behind it is dropped under pressure if no task awaits it. The gateway then had 376 MiB after 4.1 GiB, in one run |
| One key could pin 128 frames of 8 MiB at a server (by reading) | Frames are charged once they are whole, and the longest had grown eightfold | At most eight frames of a key may be over 2 MiB |
| A throw-away key could have signatures checked for as long as its link stayed (by reading) | The rule of 0.1 had been lost | A forgery closes an unknown peer's link |

## Wrong guesses

- The first flood was toothless: it filled the log, a correct sharer had that closed, and 99% of its requests were then refused for nothing. It now follows the log.
- A member votes once for each predecessor, so only the first false certificate reached a check. The liar now commits between them.
- We wanted to name a sharer that hoards. But a correct sharer that reads its own entry in a full log is refused in the same way. A holder that passes its quota is named: no correct one was in 16,000 seeds.
