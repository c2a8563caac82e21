# 1435. N1435: a new cluster kept the rows of a manager that had found the database empty

**Fixed.** [The fix of N1430](1430-a-late-resume-ended-a-later-recovery.md) had brought this bug.

**How it showed.** By reading, and then in a test of the manager on its database. A manager without the file `new-cluster` starts on an empty database, as a standby on etcd does if it is started too early.
The manager that has the file then founds the cluster there, and serves. At the next start or change of leader, every manager refuses the database as damaged.

**Cause.** The new state replaced only the two rows that it has itself, which was all that the first manager used to write. Since that fix a start in a recovery also writes entries of the log of changes. Those stayed, and the new checksum did not cover them.

**Fix.** The commit that founds a cluster removes every other row. It is still made only on a state to which nobody has shown a record. That costs nothing.

**Test.** `a_new_cluster_keeps_no_row_of_a_manager_that_found_the_database_empty` fails without the fix. It uses the embedded database, and the bug was not played on etcd.

## What held

The rest was only read.

- The count never falls within one history, so a `resume` with a new count is never refused as late. With `--wait 0`, or on its last attempt, the command fails only if the manager restarts or stops signing between its two requests.
  Each test that resumes in that way has seen the recovery begin, or has started the manager on a back-up.
- The empty entries have no targets, so they overtake nothing. The count from before a leap stays in the log, so a request that spans a restart is still accepted. A key expires no sooner than the entry that its request's count names.
- A request from a lost history hits the new count about twice in a million times. Only `resume` and `rename` are served during a recovery, and its end overtakes every earlier request.
- The end of a recovery leaps over 64 terms. The count would need about half a million starts in one recovery to get that far, and it would go on rising even then. It is in no signed record, so namings and confirmations do not depend on it.

`nor_a_second_one_from_the_same_back_up` would have failed once in a million runs. It now gives its two starts fixed seeds, in both orders.
