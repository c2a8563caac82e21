# No command opened a volume whose log had lost more than 2f members

**Found by** an independent test of the disks, by a model. Three of its finds ended in this state.

**How it showed.** All committed data was on the disks, and out of reach for good.

**Cause.** Nothing is read before a close, and no record could name more than 2f members as lost.

**Fix.** `volume salvage NAME` says which members are missing and what may be lost. With `--force` it stores the admin's consent for that one log.

| option | verdict |
|---|---|
| Only lift the bound of 2f | With fewer than k lists, the close silently drops every entry. |
| Discard the log | It loses writes that most servers still hold. |
| Let `server remove --force` cover it | It takes spare servers, removes healthy ones, and names no volume. |
| Lost members list what they hold, and count in no quorum | Chosen. |

A notice needs k servers and its segment needs m, so three old disks leave a notice that nobody can read. It would hide the committed blocks beneath it. A salvage therefore reads each noticed segment first, and reports those that it leaves out as lost.

**Tests.** In `standings::`, the three with `salvage` in their names, and `committed_data_outlives_all_the_servers_of_the_log`. On real processes, `salvage::` among the end-to-end tests.

**Cost.** A command, and a request in the manager's protocol. What it gives up is in [SAFETY](../docs/SAFETY.md#where-the-argument-is-thin). A loss of the very last writes leaves no trace, so the command's warning is then the only one.
