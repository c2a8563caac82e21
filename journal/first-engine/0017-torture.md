# Torture

**Problem.** Faults mixed at random soon exceed f, and then a stall or a lost block proves nothing. Faults kept apart find
little. And a run that passes says nothing unless it could have failed.

**Rounds.** Each makes exactly f servers faulty, adds faults that destroy nothing (storms, takeovers, lying clients), heals
those first and demands progress, then heals the rest and demands `ok`. Rot is scrubbed for, before and after a restart, so
that none lies hidden into the next round. Faults are dealt from shuffled decks, so each comes once before any comes twice.

**Partitions without root.** Packet filters need privilege, so every link passes through a relay, which finds out from
`/proc` which process dialled it. At first each held link read `/proc/net/tcp` for itself. At 8+4, with a cut during a storm
of restarts, that grew to 6,800 threads and 10 GB and starved the cluster. One reading now serves all links that wait, and
the same seed then passed.

**Teeth.** We removed seven rules from the product, one at a time, and ran 45 s of torture on each (seed 11):

| removed | blocks with a violation |
|---|---|
| the gateway's lock around read-modify-write | 35 |
| a write waits for its commit | 30 |
| a read ignores versions below the floor | 94 |
| a read finishes a version before returning it | 3 |
| a write must be above the floor | 0, as all clocks agree; 4 once `client-largest-stamp` was dealt |
| an heir writes unsettled blocks back | 0; then 3 in 40 s of a new fault, `takeover-ragged` |
| a restarted server catches up before it reports | 0 |

Killing or cutting off a gateway seldom leaves a write committed at only a few servers, so `takeover-ragged` arranges it.
The last rule matters only when a liar, an old disk and two members that missed a commit answer one read together. Torture
does not reach that; it is the simulator's to show.

**What it found.** Both came from the last check, which kills 2f servers once health is `ok` and reads everything.
- A bug: one garbled notice cost a group its slack for good, while health said `ok` ([0020](0020-bugs-found.md)).
- A limit. If a dead holder's Prepare reached one server, its heir needs m unflagged answers or a write, and with only m
  servers left it has neither. Fewer would not be safe, so the check was wrong to ask for that: such volumes are now read
  through a read-only attachment, and the limit is stated in the protocol.

**What it missed.** A read that a successor's write-back undoes was found elsewhere. Three runs of
nothing but ragged takeovers, 250 s in all, had not shown it.

**After the fix.** Seven runs on the log engine, 48 minutes in all (16 of them at 8+4) and 6.7 million calls, broke no
promise. Each of the 61 faults came at least ten times. The median takeover, amid other faults, took under 0.1 s in every
run; the slowest took 3.1 s, counting rounds with more than f servers away.

**Hot blocks.** 5,000 clients with their own keys, each always in a call, on 16 blocks for 60 s, with the machine's 32 cores
oversubscribed by other work (load 60 to 160), so the rates are not a comparison. Every history was linearizable.

| | 4+2, fjall | 8+4, fjall | 4+2, log | 8+4, log |
|---|---|---|---|---|
| calls | 1,131,609 | 538,360 | 1,607,512 | 913,479 |
| median; slowest call | 0.25 s; 1.5 s | 0.51 s; 2.7 s | 0.17 s; 2.0 s | 0.30 s; 1.4 s |
| calls by one client | 195 to 258 | 88 to 133 | 271 to 379 | 157 to 220 |
| reads in at most two rounds | 99.86% | 99.93% | 99.94% | 99.99% |
| most rounds | 4 | 4 | 4 | 4 |
| peak versions on a server: pending; recent | 2,033; 15,199 | 3,249; 7,395 | 1,795; 20,184 | 2,065; 11,602 |
| back to one version of each block after | 1.4 s | 1.2 s | 1.2 s | 1.6 s |
