# 0124. L24: a `data_dir` under /tmp was erased at every stop

This was found by reading. The units have `PrivateTmp=yes`, so a node whose `data_dir` was under `/tmp` or `/var/tmp` made that
directory anew in its private one, which systemd deletes at every stop. Restarting all such servers would lose all data.
`RemoveIPC=yes` does the same to `/dev/shm`.

**The fix.** `init` and `join` refuse those paths, also through links, when the node is to run under its unit. For a file that is
edited by hand, the units of the manager and the server make the three directories inaccessible, so that the node should fail at its start.

**The test.** `a_data_directory_that_the_units_would_erase_is_refused`. The change to the units has not been run under systemd.

**The cost.** None. With another `--dir` there is no unit, and any path is allowed as before.
