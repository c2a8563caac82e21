# A panic fails its case, and CI skips nothing

**The problem.** A cluster tolerates a node's crash, so a case can keep its promise while a node panics. A review, by a model, found that `rig.py` printed such a panic and passed.
Reading the other rigs found more. Most of the small Python rigs and all the shell scripts never looked. The Rust `Site` looked only at nodes that had not been killed. The benchmark, `commits` and the fleet did not look.
An expected failure hid a panic wherever the rig did look, since a test cannot fail twice. No rig looked at the admin's commands, though `import` and `export` are whole clients.

| option | for | against |
|---|---|---|
| each rig searches its logs | no change to the product | About a dozen places today, and every new script can forget it. Some nodes log to `/dev/null`, and commands log to pipes |
| the runner searches the case's directory | one place | Scripts delete their directories, or keep them on mounts that end with the script |
| the process writes a file where the environment says | one place, and every process inherits it | 40 lines in the product |

**The choice** is the last: `STONEWORK_CRASH_DIR`, which an operator can use too. `run.py` gives each case a directory, and `cargo xtask test` each stage. Rust tests that run the lab's commands
give one to that command, and look into it before their own assertions. A Rust test's own cluster still has its logs searched, which names the test. If that test is expected to fail, the stage fails in its place, and names the node's command line.

**What it misses.** A process that dies of a signal, as from a stack overflow, has not panicked. Release 0.1 writes no report. A shell script that is started without `run.py` has no directory.

**Skipped cases.** Without root and namespaces `run.py` skipped 180 of 379 cases and exited with 0. `.ci/run` now refuses to begin without them, and fails any case that says that it cannot run.
The hosted workflow's container was not privileged, so it must have skipped those. It now asks for privileges, which has not been tried there. `cargo xtask test` still skips what it cannot run.

**Tests.** `crates/crash/tests/reports.rs` has a real panic, and `lab/reproducers/test_run.py` has the runner's verdicts.
