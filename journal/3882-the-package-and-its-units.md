# 3882: The package and its units, without systemd

**The problem.** The package had not been built to its end since [its profile](3423-the-package-is-optimised-by-a-profile.md) came. The back-ups' unit and the gateway's reload had never run, and both have sandboxes that a test's process lacks.
We could not start a system service on the machine at hand.

**What we ran,** on Debian 12 at about 5c1f1ce6:

| check | result |
|---|---|
| `cargo xtask deb` | It built a package of 9.3 MB, which passed lintian and `systemd-analyze verify`. That took about 37 minutes with six jobs on a very busy machine, mostly in two links with fat LTO. |
| `cargo xtask deny licenses bans sources`, with cargo-deny 0.19.0 | All three pass. Advisories were not checked, since their database needs the internet. |
| `apt install`, on private mounts | It makes the three accounts, and enables nothing. |
| Each unit's command under `strace`, with its account and no capabilities | None made a system call outside `@system-service` less `@privileged`, used a forbidden address family, or mapped memory as writable and executable. Only the server used io_uring. |
| `backup serve` | It opened no file for writing, and also ran on read-only mounts. SIGTERM ends it with 0. |
| The reload's command, beside fio on an exclusive and a shared volume | Neither got an error. The old gateway sent `MAINPID=` with its successor's id to a socket that stood in for systemd's, and a second reload did the same, which is what `NotifyAccess=exec` needs. |
| The same with a mistake in the file | It exits with 1, and the old gateway goes on. |

**Not checked:** systemd itself. So nothing has shown that it follows `MAINPID=`, or applied the units' mounts and limits. The calls that we saw are those of a calm minute.

The source changed between the two builds, so the second discarded the profile of some functions, and said so. That package served for these checks only.
