# 2216: A standby's read waits for a manager

**Found by** a reading of the changed checks, by a model, which then showed it on real processes.

**How it shows.** A standby's first read, or its first after 2 s, hangs until a manager runs. That takes only a manager that is down.

**Cause.** A standby reads through a shared log, and only a manager can give the volume one.

**Open.** Only the holder knows its acknowledged writes before they are committed, and only a record ends sole mode. Reading the last commit would give old data. The standby could read the holder's log as a closer does, but an entry that counts for it may be dropped by a later close. No safe fix without a manager was found.

**Test.** `a_standby_is_read_while_no_manager_runs`, expected to fail. It passes if the manager lives.

**Narrowed** by [3000](3000-the-mode-follows-the-attachment.md): a standby needs a manager only while its holder has writes that are not committed, and so does a reader now. The test is `a_standby_is_read_while_no_manager_runs_and_a_write_is_uncommitted`.
