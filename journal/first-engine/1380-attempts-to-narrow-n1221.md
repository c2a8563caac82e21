# 1380. Attempts to narrow N1221

[N1221](1221-two-managers-give-one-name.md) stays open. Three rules were built, and each was played against six schedules in the manager's tests. One was kept.

- **A.** A manager gives no name until most of the servers that it knows have reported.
- **B.** Until then it attaches no volume by a name from an earlier term.
- **C.** It gives no name until it has heard most groups.

None of them counts a server that was removed with `--force`. In the first four schedules a manager loses `v` with six servers, and the admin makes another `v`. A third manager starts on a copy that has the first, and is forced on beside
those six alone. In the last two there is only a restart, and no group has more than f faulty members.

| schedule | before | A | B | C |
|---|---|---|---|---|
| The six had no shard in the second manager's copy, and are half of the servers. | wrong | refused | refused | wrong |
| The same, and they are six of thirteen. | wrong | wrong | refused | wrong |
| They have half of the groups, and the second manager is forced on too. | wrong | refused | refused | refused |
| The same, and the admin removes them with `--force`. | wrong | wrong | refused | wrong |
| `create` beside six dead servers without shards, of twelve. | ends | **never ends** | ends | ends |
| `attach` beside a dead rack that has six of eleven servers. | ends | ends | **never ends** | ends |

**Why A and B were taken out.** Each stops a cluster that is within its bound on faults, until an admin acts. B would keep a guest from being moved or started after a restart of the manager, beside one dead rack.
No better rule for giving names exists either, since the second manager of the first schedule sees just what the manager of the fifth sees. Neither rule touches the case in which the two copies share no server.

**What was kept.** C is `check_may_give_name` in `crates/manager/src/staleness.rs`. It refuses nothing while m members of most groups have answered. An admin's change already waited for that, unless the manager's key had vouched for the admin.
So C matters only after `resume --force --manager-key`, and it narrows the bug by little.

**Cost.** After the loss of half of the groups or more, the admin must bring their servers back, or remove them with `--force`, before `volume create` or the `rename` of a volume. A `recovered-volume-ID` can still be attached. No format changes.

**Tests.** `a_manager_that_is_forced_on_gives_no_name_until_it_has_heard_most_groups` fails without C, and `it_gives_names_once_the_absent_servers_are_back_or_given_up` shows both ways on. The first schedule is the expected failure
`a_name_means_its_last_volume_though_the_first_is_on_servers_that_seemed_idle`. The last two are `a_volume_is_created_after_a_restart_beside_many_dead_servers_without_shards` and
`a_volume_is_attached_after_a_restart_beside_a_dead_rack_of_many_servers`.
