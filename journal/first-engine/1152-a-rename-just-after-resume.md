# 1152. N1152: a `rename` just after `resume` was refused

**How it showed.** In a test of the manager. The admin runs `resume`, and renames a volume at once, as the manual says. The manager answered that too few members had reported, though all were up.

**Cause.** Since [N1051](1051-a-name-stays-with-the-older-volume.md) a volume's `rename` signs a record, and so needs the servers' promises of the new term. Other such requests are held until those have come. This one made its own check, and was not held.

**Fix.** A volume's `rename` is held and checked like any other request that revises a volume. Its own check is gone.

**Tests.** `a_rename_waits_for_servers_that_are_about_to_report` fails without the fix and passes with it. `name_used_again.py late` no longer repeats its `rename`.

**Cost.** None.
