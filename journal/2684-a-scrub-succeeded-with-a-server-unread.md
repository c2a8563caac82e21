# 2684: A scrub succeeded though a server had read nothing

**Found by** a model that checked the fix of [2065](2065-unreadable-slots-passed-a-scrub.md) against what a script sees.

**How it showed.** A server could read none of its slots, and so counted as down. `scrub` named it, said that it had found no damage, and exited with 0. So did a scrub just after a server's start, which left that server out.

**Cause.** The command ended as soon as every server was done or down, and failed only if all were down.

**Fix.** It waits 15 s for the members that are down, and then fails. A server that is in no group has nothing to read. The command also outlasts a change of leader, as `--wait-ok` does, and so do the others that follow a status.

**Cost.** A script that scrubs beside a dead server gets the status 1, and 15 s later.

**Tests.** `a_scrub_succeeds_only_if_every_member_has_read_its_data`, and `scrub_and_status_are_content_with_unreadable_slots.py`, which now demands that failure too.
