# 2680: The health was `ok` while the calls of a program that uses the library hung

**Found by** the check of the first engine's promises, by a model ([0172](first-engine/0172-ok-while-guests-hang.md)).

**How it showed.** A program held a volume, and was cut off from the servers and the manager. Its calls hung, and the health stayed `ok` (P29).

**Cause.** Only silent gateways counted, since a program keeps in touch only while it has a volume open.

**Fix.** A program that has opened a volume as its holder, and not released it, counts like a gateway. `--wait-ok` waits for neither.

**Cost.** The volume of a program that has crashed is `unavailable` until it is opened again or detached.

**What is left.** A program that shares or only reads a volume does not say when it closes that, so its silence does not count. A new manager does not know of a holder that was deposed before it started.

**Test.** `a_volume_is_unavailable_while_a_program_that_has_it_open_is_cut_off`.
