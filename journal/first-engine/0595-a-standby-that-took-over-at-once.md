# 0595. N595: `volume attach --standby` failed if its standby took over at once

**How it showed.** In the audit's `successions` (seed 2639979213), the command said that the manager had lost its change. In fact the standby had begun to serve, got its first write and taken over between two of the
command's questions. No data was harmed.

**Cause.** The fix of [N420](0420-a-detach-that-was-lost-while-it-waited.md) took every other mode for a lost change.

**Fix.** A standby that has become the holder counts as attached, provided that the manager still has the command's change ([N575](0575-a-lost-detach-of-a-reader.md)).

**Tests.** `lab/reproducers/standby_takes_over_at_once.py` fails without the fix and passes with it. `detach_lost_with_manager.py reopened demoted` shows that a lost change still fails the command.

**Cost.** One more request in that case.
