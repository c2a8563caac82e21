# 2680: The health is `ok` while the calls of a program that uses the library hang

**Found by** the check of the first engine's promises, by a model ([0172](first-engine/0172-ok-while-guests-hang.md)).

**How it showed.** A program held a volume, and was cut off from the servers and the manager. Its calls hung, and the health stayed `ok` (P29).

**Cause.** Only silent gateways counted, since a program keeps in touch only while it has a volume open.

**Open.** One attempt was taken back. A program that had opened a volume as its holder, and not released it, counted like a silent gateway. But `close` gives the release up after two seconds.
So a pause of the manager or of two servers left the cluster `unavailable` after a clean exit, until an admin detached the volume. An independent test of that change, by a model, found this. A lasting false alarm after an ordinary fault is worse than the bug.

**What a cure needs.** The manager must tell a program that has ended from one that is cut off. Both lose their links within seconds, so it would need the reason for that, or a last word that outlasts a pause.

**Tests.** `a_volume_is_unavailable_while_a_program_that_has_it_open_is_cut_off` is expected to fail. `the_cluster_stays_unavailable_after_a_program_has_closed_its_volume.py`, alone and with `servers`, guards against the attempt's bug.
