# The package, the units, and upgrades

**Problem.** An operator needs something that `apt` installs and systemd runs, and a way to restart 600 servers without
stalling a guest.

| building the package | |
|---|---|
| `dpkg-deb` on a tree of our own | we would write the maintainer scripts, dependencies and compression by hand |
| cargo-deb | one more tool to compile, and its own scripts for systemd |
| debhelper, on a tree that cargo has built | chosen: 4.7 MB, and lintian has no error or warning but one that we override |

- **An upgrade restarts nothing.** With unattended upgrades, Debian's habit would restart every server in the same hour.
  A purge leaves keys and data, which may be the only copy.
- **An account for each role**, so that a server cannot read the key of a manager beside it. `DynamicUser` would want to
  own each disk's directory under `/var/lib`. `systemd-analyze security` rates each unit 1.6, where 10 is unconfined.
- **`server can-stop`** asks that every *other* member of the servers' groups be whole, and not only m+f of them. At 8+4
  the weaker test would spend the slack that is there for a liar. `status --wait-ok` would do too, but it makes all 600
  servers compare their data each time, and waits for faults in groups that have nothing to do with the restart.
- **Signed records and key files now begin with a version.** A record had one only inside what is signed, so one from
  another release looked like a forgery. The wires, the store and the database had theirs, and now each has a test.

**Tried** by hand, on a bare Debian 12 in QEMU with systemd: install, the guide's commands with seven servers, 16 MiB
written and read back across a restore, two new keys and a revocation, then an upgrade and a purge. The confined server
had its io_uring. lintian and `systemd-analyze verify` had both passed a package whose **purge left the manager and the
gateway running**: I had assumed that debhelper stops units which it does not start. No test repeats this trial.

## Dependencies

cargo-deny takes 4.5 minutes of CPU to compile, which on two cores is a sixth of the time that the tests may take. So it
is a chore of its own, `cargo xtask deny`. Licences, bans and sources pass. **Advisories have not been checked**: their
database could not be reached from where this was written.

| hand-written | |
|---|---|
| two ways to write a file atomically, and I was adding a third | replaced by `tempfile`; one of them never synced its directory |
| durations, Base64, accounts, completions, man pages | taken from `humantime`, `base64`, `nix`, `clap_complete` and `clap_mangen` |
| sizes (50 lines) | kept: a volume's size must be exact or refused, `4G` must mean what it does to `qemu-img`, and it must print as it was given |
| tables (8 lines); four fields of `/proc` (12 lines) | kept: no longer than the calls to a crate would be |
| the lab's NBD client | kept: it is there to share no code with anything else |
