# 2393: Writes hang beside two spares while a leaver is in maintenance

**Found by** an independent test of the fixes of keys, moves and the salvage, by a model, on real processes. It was a regression of [2067](2067-a-leaver-that-was-only-switched-off-lost-its-copy.md).

**How it showed.** A leaver was off for maintenance, and its joiner died. The joiner was not replaced, though a spare was up. When a further member died, neither was replaced, and writes hung.

**Cause.** A leaver took its seat back only if it was up. One in maintenance was awaited, and any other dead one was dismissed. So that one was also called drained before its second joiner had the data, and deleted its copy if it came back.

**Fix.** A dead leaver takes its seat back too, once n − f members are whole. The failed joiner is then dismissed after the next commit, and the shard moves from the leaver again. Only a leaver that an admin has removed is dismissed in its place.

| other option | why not |
|---|---|
| Dismiss the leaver | That is 2067 again. |
| Abandon the joiner, and keep the leaver as the former member | The joiner may have signed for segments, and nothing is fetched from an abandoned seat. |
| Two former members | It changes the group's record, and every reader of it. |

**Cost.** A second joiner begins one commit later. Until then the group has a dead member, so a further death in that time needs an admin.

**Tests.** `a_dead_joiner_is_replaced_while_its_leaver_is_off_for_maintenance`, `a_dead_leaver_is_not_drained_before_its_second_joiner_has_all_the_data`, and `writes_hang_beside_spares_while_a_leaver_is_in_maintenance.py`.
The spare in `a_leaver_in_maintenance_keeps_its_copy_when_its_joiner_dies` now stores nothing at first, since it would otherwise end the drain.
