# 0111. L11: a manager that was stopped while it recovered resumed on stale state

**How it showed.** An admin restores on a second machine, whose manager hears every server. The first machine comes back, and the second is stopped. When the first really dies, the
second is started, and `resume` passes at once. It then signs the old members of groups under higher revisions. Of 16 acknowledged blocks, 8 read right, 2 read as zeros and 6 could not be read.

**Cause.** Which servers had shown their records was stored, and was never doubted again.

**Fix.** What a server has shown counts only while it stays on the same link to the same process. A recovery begins again at every start. A server that reports on a new link shows its
records again, and one that is down or silent at `resume` counts as unheard. That also covers a recovering manager that is left running beside the real one.

**Tests.** `control_plane.py stale-recovery`, and `a_recovering_manager_that_was_left_running_beside_the_real_one_hears_every_server_again`.

**Cost.** A server that reconnects during a recovery sends its pages again. If it dies after it was heard, `resume` needs `--force`.
