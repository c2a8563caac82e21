# The second audit

**The problem.** The takeover, the store, addresses and the management of space were all new, and the first audit
([0047](0047-the-audit.md)) had passed a system that lost writes ([0056](0056-closing-a-generation.md)). Its takeovers had three gaps. No link
was ever cut on one machine, so a dead holder's write had nearly always reached every server or none. Nobody read beside a holder.
And no server failed at the moment of a takeover.

## What was decided

**Keep the recorder and the checker, and add random rounds.** One round draws from 5 fates of the holder, 3 moments, 16 harms to servers,
4 successors and 5 kinds of onlooker, which is too many to script.

**Cutting links.**

| option | |
|---|---|
| pause the process | cannot let a write reach some servers and not others |
| a firewall, or network namespaces | needs root, and drops packets where a late delivery is the harder case |
| the lab's relays | share code with what is judged |
| **a relay of its own before each server** | chosen. All callers have one address, so it asks the kernel which process has dialled |

**Killing just after an acknowledgement.** A quick write's Commit leaves within 100 ms, so a kill from a script comes too late. The
burst's own task kills the gateway on the last answer. To see that this bites, the closer's recovery was taken out: 209 units were wrong
after seven rounds.

**"Whole" is not taken on the cluster's word.** Each 2f servers in turn are cut off, and everything is read. Killing them would not do,
since a restart makes a server catch up.

## What it found

**Refused writes cost a volume its overwrites.** The test `refused_writes_take_no_room_from_other_servers_and_make_nobody_a_suspect` passed on
the log, and failed six times of six on the slots. Three changes, each sound alone, had met. A gateway rewrites the blocks of a refused
write, to retire its pieces. The rewrite of an unwritten block is a trim, which takes an entry in the catalog, and the store sets
aside several times the catalog's size. And a volume that takes space once half of the reserve is gone has its overwrites refused. About 160
refused writes of 1 MiB did that to a disk of 32 MiB. The store no longer holds such trims against the volume. Not rewriting refused
writes also passes the test, and is less code, but was not tried together with that change.

**A takeover on full disks stalled**, in the last run and so without a fix. The dead holder had left 33 to 61 pending versions on each
server. The cause is not proven: such a death alone, on full disks, passed twice, while the same five rounds stalled twice. But a store refuses a volume whose parked pieces pass a quarter of its free reserve, and the heir's rewrites, which alone could retire
them, are not excused as the steward's are. To excuse them too would let a holder that opens in a loop overfill a disk. A holder that is
over its quota asks for the steward, and the same should serve here.

**The checker let a dead write surface.** It gave such a write until the *end* of the heir's first read to take effect. So "the heir
reads A, and then B" passed, unless the heir had read A twice. The planted fault had been caught only because hot blocks are read
often. A written history of three calls showed it. The start of that read would be too early a bound, since a reader that is not yet fenced
may still see A then. So it is now a rule of its own.

**Changed tests** were compared with what they had replaced.

| test | verdict |
|---|---|
| the manager's newcomers | wider than before; its one exception is a documented rule |
| the seating and dropping of sources | accepted one "whole" from each member, where the rule is two. Now two |
| full disks | had lost the check that the estimate of a rebuild rises with the data, and all blocks of 64 KiB. Both are back |
| a siege | as strict, under the new rule that only abandoned versions are a hoard. It now also checks that no honest host is named |
| hot blocks with faults | rightly excuses the liar's leftovers, but excused its peak too. No longer |
| fixtures that report a close | as strict |
| the benchmark's files | could pass their capacity by 31%. Now they may not; they take 1.79 times the data |

## Wrong guesses

- A standby got an error in a takeover, and I took it for a broken promise. A forced attach ends a standby by design, since it had leave
  to depose only the old holder. The story now detaches it first, and the documents say so.
- A paused gateway vanished without a word, as a manager had in the first audit, and for the same reason: the shell that had started the run hung up on it.
- I first demanded a fresh comparison before a source is dropped, and 28 tests failed. The rule asks for that only before a source is seated.
- On full disks I emptied one server after another. A full server may never get back what it has lost, so that is more than f faults.
  No answer was wrong, but the story now keeps to one.
