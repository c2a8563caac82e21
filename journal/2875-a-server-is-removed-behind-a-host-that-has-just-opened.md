# 2875: A server is removed behind a host that has just opened a snapshot

**Found by** a model that took a wait out of the test of [2682](2682-no-member-of-a-hosts-old-record-is-left.md), on a paused clock. It has not been played on real processes.

**How it shows.** A host opens a snapshot, and is cut off from the manager at once. Its servers are drained. `server remove` then succeeds, though it should wait until that host has heard of the new members.

**Cause.** The manager goes by the host's last watch. An attachment that this does not name counts as not served, and so as having no old record.

**Open.** No fix has been tried. To count every host that is out of touch would make a program that has closed its volume hold up each removal, as in [2680](2680-ok-while-a-programs-calls-hang.md).

**Test.** `no_server_is_removed_behind_a_host_that_was_cut_off_as_it_opened_a_snapshot`, which is expected to fail.
