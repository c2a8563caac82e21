# 0171. T1: `can-stop` and `status --wait-ok` said yes too early

| how it showed | cause | fix |
|---|---|---|
| `can-stop s0` passed beside a full member, and writes to new blocks then timed out. | It asked only whether the others were in sync. | A member that is full blocks it. So does one that has been full in the last minute, since a disk at its limit goes in and out of being full between two reports. |
| `--wait-ok` passed while the steward's close was still running, once that had taken 10 s. | `count_pausing` left such a close to a note. | It counts for as long as it runs. |
| A manager on an old copy of its state passed `--wait-ok` with nothing compared. | A sync check raised no revision, so the copy went unnoticed, and used a number again. Servers ignore such a check. | Every change of the state raises the revision, also one of its counters alone. |

A fourth way needed quick writes, which are gone.

**Tests.** The four in `crates/manager/src/tests/assurances.rs`, each of which failed before the fix, and `control_plane.py can-stop-full` on real processes. That script
did not fail every time before the fix.

**Cost.** While a server is full, `can-stop` passes for no other member of its groups, so room must be made before a rolling restart. A liar can say that it is full, as it
could always say that it is not in sync. No format changes.
