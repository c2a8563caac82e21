# A disk that was put back never spoke for its logs again

**Found by** an independent test of the disks, by a model.

**How it showed.** After a power cut, three servers started on empty directories. The admin put the disks back, as the status said to. Every attached volume stayed closed for good.

**Cause.** The manager kept one position and one first sound run for each server. The blank disk moved both on, so the true one came back far behind.

**Fix.** The manager keeps a server's last 16 tenures: the runs that it has spent on one disk, and that disk's last position. Each change of disk already leapt the position by 2^32, so the position tells which disk is back. A disk speaks for the logs that were made in its own tenures. No other disk has acknowledged anything in those.

| option | verdict |
|---|---|
| Store the verdict only with an admission that is sent | One or two blank disks are admitted at once, and their true ones would stay silent. |
| Lower the first sound run again | The returning disk would deny what its stand-in has acknowledged. |
| Give each disk an id | A copy has the same id, so the position is needed all the same. |

Each disk also stores the runs for which it has been admitted, and no later admission widens them. Before, a new disk passed for sound with a manager that was restored from an earlier back-up.

**Tests.** In `standings::`: `disks_that_are_put_back_speak_for_their_logs_again`, `an_old_copy_does_not_pass_for_the_disk_that_was_taken_out`, and `a_restored_manager_does_not_make_a_new_disk_speak_for_an_older_log`.

**Cost.** New formats of the admission, the manager's rows and the server's own row. A copy that is as new as its disk's last heartbeat was never noticed, and is now not noticed after a blank disk either. It counts as one of the f. The simulator, which beyond the bound rolls back only what the manager can notice, now empties such a disk instead.
