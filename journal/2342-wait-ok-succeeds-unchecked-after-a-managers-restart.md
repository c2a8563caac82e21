# 2342: `status --wait-ok` succeeds without its check if the manager restarts meanwhile

**Found by** an independent test of the disks, by a model.

**How it showed.** A server was cut off, and missed a write. While `--wait-ok` waited for it, the manager restarted. The command succeeded, and without two other servers the holder could not read that write (P28, P104).

**Cause.** The check lived in the manager's memory, and the next manager answered as if it had been made. That manager also noted no absence for a server that it had not heard before.

**Fix.** A manager that is asked about a check, and has begun none, begins one. Any check of its own is later than the caller's, so the number needs no comparing. A server whose first report comes after the grace period has been away, like any that was down.

**Cost.** The open volumes of a server that is over four seconds late for a new manager commit once.

**Tests.** `a_check_goes_on_under_the_next_manager` and `a_server_that_a_new_manager_has_found_down_has_been_away`. The finder's script is `wait_ok_succeeds_unchecked_after_a_managers_restart.py`.
