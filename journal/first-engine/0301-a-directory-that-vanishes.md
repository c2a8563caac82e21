# 0301. N301: a server whose directory vanished kept its promise, and lost its revocations

**How it showed.** The data directory of a running server is emptied or replaced.

- If the manager had ever restarted, and was now away, the server could not learn its groups again from peers or clients (P24, P43).
- The server no longer refused revoked keys, until its link to the manager next broke.
- If it wrote the file `revision` before it noticed, its store refused the directory as somebody else's, for good.

**Cause.** The [promise](0113-every-start-is-a-term.md) stayed in memory, though the records below it were gone. The revocations were read from the file for each new member, though the manager sends them only once
on each link. The store did not know the new file's name.

**Fix.** The promise goes with the directory, as it does across a restart; the server is one of the f faults then. The revocations stay in memory. Either file is written again if it is missing.

**Tests.** `a_server_whose_directory_vanishes_needs_no_manager_to_learn_its_groups_again`, `a_server_whose_directory_vanishes_still_refuses_a_revoked_key` and
`an_emptied_directory_into_which_the_promise_was_written_is_an_empty_disk`. All failed without the fix.

**Cost.** One or two calls of `stat` for each report, on the heartbeat's thread.
