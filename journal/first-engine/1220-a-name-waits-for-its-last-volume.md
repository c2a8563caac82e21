# 1220. N1051 and N1155, the rest: a name waits for its last volume

**How they showed.** As the two expected failures of [N1051](1051-a-name-stays-with-the-older-volume.md) and [N1155](1155-a-lost-naming-of-a-higher-term.md). After a start on an old copy, a name meant a volume that the admin had deleted.
If the admin then attached it, and the manager restarted, the name could turn to the newer volume.

**Cause.** A name was free as soon as the manager's database said so. But a manager on an old copy is sure to hear only the *old* volume's servers before it lets anybody use that volume, and those knew nothing.

**Fix.** There are two rules.

1. A name is free only once the record that took it from its last volume is confirmed. For a deleted volume that is the deletion. A `recovered-volume-ID` still has its name in its record. When it is renamed, or the admin wants its name
   for another volume, the manager first signs a record whose naming is *given up*. That keeps the hash and has the revision 0, so the wait outlasts restarts and restores without a new field. Once it is confirmed, the next record has the name `recovered-volume-ID`, and [only then](1222-a-rename-that-was-half-done.md) can the volume get another.
   The client asks again for 15 s, under one idempotency key, so `delete --wait 0` and `create` work on a healthy cluster.
2. No grant restores a name while another live volume has it in its record. By the first rule that takes two managers that have each given the name ([N1221](1221-two-managers-give-one-name.md)), and their revisions do not tell which the admin has used last.
   The first rule alone left N1155 to be reached that way. If the other volume's deletion is shown after the grant, as in [N1040](1040-a-restore-gave-a-name-to-the-older-volume.md), the name is restored then.

**Tests.** Each fails when its part of the fix is taken out.

| part | tests |
|---|---|
| the wait | `a_name_does_not_mean_the_older_volume_while_the_newer_ones_servers_are_away`, `nor_if_a_recovery_had_left_the_older_volume_without_its_name`, `a_name_is_not_free_while_an_orphan_has_it`, and a new check in `hostile_schedules` |
| the naming that is given up | `nor_if_the_older_volume_was_renamed` |
| the second rule | `a_name_in_use_does_not_turn_to_a_lost_volume_after_a_restart` |
| the late deletion | `a_restore_gives_a_name_to_the_last_volume_that_had_it` |

The earlier defences can all still be reached, and stay. Two have new tests, since the old ones no longer needed them: `a_name_whose_volume_is_deleted_does_not_turn_to_a_lost_volume` and
`a_deletion_that_is_given_up_does_not_bring_back_a_name_that_was_used_again`. [1100](1100-changed-tests-and-their-second-reader.md#the-changes-of-1220) lists the tests that changed.

**Cost.**

- A name cannot be used again while a group of its last volume has fewer than 3f+1 members up, unless that volume is discarded. If the volume is lost, that is for good, and the admin must choose another name.
  To count servers that were removed by force would not be safe: an old copy does not know of the removal, and would believe them if they came back.
- The same holds for the name of a volume whose record the manager has seen, and whose groups it does not know. One liar can bring that about, if it alone has both records from a lost manager and shows only the volume's.
- A `rename` to another name waits for the volume's servers ([1222](1222-a-rename-that-was-half-done.md)).
- A volume that has given its name up no longer shows that it had the name after another. That matters only in [N1221](1221-two-managers-give-one-name.md).
- A `create` that wants the name of a `recovered-volume-ID` takes it from that volume even if the command then fails.
- Of two live volumes with one name, neither has it after the later naming has turned up, until the admin uses `rename`. That needs the servers of both.
- No format changes. An earlier build takes a naming that is given up for a very early one.
