# 4165: `cluster restart` said more than it had done

**Found by** two independent tests, of the manager and of the operator's tools, by models.

| how it showed | the cause | the fix |
|---|---|---|
| A server hung, so its command failed. It woke up, the admin ran the command again, and that skipped it and said "restarted 6 servers" | The progress file had no run for a server that was down, so any later run counted as new | An unknown run is filled in when it is first seen. Until then the server is done only once its command has succeeded |
| The command ended while the last rack was still catching up | The last wait was `can-stop` of the first rack, which asks only about that rack's peers | It also waits until each server has been seen in sync |
| An upgrade was given up halfway. The way back skipped just the upgraded servers | The file was discarded only if the manager's release had changed | Servers that were done earlier are restarted again if they run none of the releases that this command has started |

The last line and `--json` now count the servers of an earlier command apart.

The tester proposed that the manager give the stored run of a server that is down. A manager of 0.3.0 would not, and it leads during half of all upgrades.

The command of 0.3.0 keeps these faults, so the way back in UPGRADING gives it `--afresh`.

**The cost.** A server that was down, and that the admin has started by hand between two commands, is restarted once more.

**The tests.** `a_server_that_only_wakes_up_does_not_count_as_restarted`, `a_restart_ends_only_when_a_rack_that_shares_nothing_with_the_first_has_caught_up`, and the way back in `neighbouring_releases.py`.
