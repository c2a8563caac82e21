# 2682: No member of a host's old record is left

**Found** in the first engine ([1320](first-engine/1320-no-member-of-an-old-record-is-left.md)), and never ported ([1685](1685-a-second-reading-of-the-changed-checks.md)). A model has told its story to the second engine's real manager, members and holders, on a paused clock.

**How it shows.** A host is cut off from the manager, while all servers of a group are drained and switched off. Its reads then wait.

**Cause.** The host knows only servers that are off, so nobody can tell it of the others. `server remove` refuses meanwhile, so it takes an admin who switches all the drained servers off without that.

**Open.** A cure needs servers that dial hosts.

**Test.** `a_host_reads_without_the_manager_though_no_member_of_its_record_is_left`, which is expected to fail.
