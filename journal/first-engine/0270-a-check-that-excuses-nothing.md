# 0270. A check of the promises that excuses nothing

At 70b0f0b every run of the audit passed, and so did torture, on a system with some seventy bugs. Both had been taught to excuse the stalls that they
met. This entry records the check that was added, and each excuse that was taken away. [AUDIT](../docs/AUDIT.md#the-check-of-the-promises) has the runs.

## The check

[PROMISES](../docs/PROMISES.md) is the frozen list, and `lab/promises` the check that first found eleven of its promises broken. It changed in these
ways as it came into the project:

- The runs with quick writes on and off are now one run each. P21 has lapsed, so its three steps are gone. A crash counts for both P8 and P20.
- The lying sharer `false-quick` is now `never-commit`.
- The control waits 5 s, and not 40, for the reads that m−1 servers must never answer.
- `--short`, which CI plays, has a patience of 240 s instead of 40, because a test may assert nothing on speed. The whole check keeps 40 s.
- A lost connection no longer restarts the patience, as an answer does.
- The `two_sources` stories go on after a replacement has failed to get in sync, if it lacks only its peers' word. The verdict on P27 stands.

These runs are new. Each was played on the binaries of 70b0f0b, with quick writes off so that they hide nothing.

| run | what it found at 70b0f0b | bugs |
|---|---|---|
| `turns_staged` | 4 reads hung after two disks were lost in turn, with `ok` between them | L3 |
| `reconnects` | 6 violations: a departed client's write on top of its successor's | L6 |
| `reconnects_over_tcp` | 29 such violations | L7 |
| `late_commands` | a late `delete`, `detach` and `attach --force` each took effect | L9 |
| `interrupted_recovery` | written blocks read as zeros, and others hung | L11 |
| `forgotten_sharer` | 8 of a detached sharer's 8 writes succeeded | L13 |
| `detaches` | about 1,700 writes were acknowledged after `volume detach` had returned | L23 |
| `hoarders` | beside 25 hoarding hosts, the victim's writes failed after 30 s | S7, H24 |
| `late_opens`, `lost_opens` | a volume stayed closed with the health `ok`, and guests got ESHUTDOWN | H11, H24, T2 |
| `restores` | nothing: its random restores and old copies were all noticed | |

`power_cuts` plays `lab/audit/power/cuts.py`, which has controls of its own. One first result was an error of the check: `restores` wrote past the size that
its connection had been told, just after `volume resize`. It now waits for a connection to see the new size, and demands that one does.

**A revoked host must not be accused as `unauthorized`.** A first fix for S1 did that, and the check objected under P33. The check is right. That kind is `certain`, which means that no
correct node ever does it, and a correct gateway that is cut off from the manager cannot know that its key was revoked. The kind `fenced` exists for such a host.

## Excuses that are gone

Each change only adds a demand.

| where | before | now |
|---|---|---|
| audit, `lies_amid_crashes` | The liars were made honest after 20 s if `status` named a quick write. | Every block must be read beside them. This went with quick writes. |
| audit, `successions` and `storms` | Two harms, and every storm, undid their faults after 6 s. | No fault is undone until the volume has a new holder and has been read. A lost sharer now meets those two harms too. |
| audit, `full` | Only one fixed set of servers lost data, and it never had to catch up. | Each round draws its victims among the servers that are in sync, and they must get in sync again. |
| audit's checker | It accepted a dead write on top of the heir's acknowledged write, before the heir's first read. | It refuses that. |
| audit's checker | It accepted a block that was a mix of two concurrent writes. | It refuses that. The rule moved here from `lab/promises/judge.py`, which now calls it. |
| torture | A joining member counted as a fault, so no call had to end in a round with a move. | Calls must end beside a joining member and f faults. |

`planted.py` has a history for each of the checker's two holes, and a twin that must pass. With these changes, at 9ae1799, `successions` and `storms` at 4+2 and 8+4 and `full`
passed two minutes each, and torture passed 71 rounds with ten additions and drains.

A server that was already out of sync on a full disk is never a victim in `full`. [A later story](0590-the-check-grows.md) demands that it gets back what it held.
