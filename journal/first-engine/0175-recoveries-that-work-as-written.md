# 0175. T5: documented recoveries failed when they were followed

Each failed loudly, and lost nothing.

| recovery | the cause | the fix |
|---|---|---|
| A disk is swapped in place. | OPERATING.md said to mount it at `data_dir`, but the server wants it at `mount_point`. | The guide is corrected. |
| A server's machine is installed afresh, and joins with its old disk. | `join` gave the account the directory, but not the files, whose owner had another number. | It hands over the whole tree. |
| A manager is restored under umask 027. | The directories above `data_dir` were closed to its account. | `restore` makes them as `init` does. |
| A manager is restored after its machine is lost. | `resume` needs an admin, and the first admin's key was on that machine. | `init`, run again, makes a new admin and prints its line for `manager.toml`. MANAGER.md says so. |

The admin's key was not put into the back-up. The manager does not hold it, and whoever has the manager's files can name any admin.

**The tests.** `lab/reproducers/accounts.sh` plays the first three as root. With the old binaries it fails in the second and the third; the
first needed no code. `a_manager_is_restored_on_a_new_machine_from_its_back_up_and_its_configuration_alone` plays the last.

**The cost.** None.
