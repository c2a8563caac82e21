# 1282. N1282: a server that was heard less often than every 4 s never counted

**How it showed.** By reading, and then in tests of the manager. Each server's reports come 4.6 s apart, on one link. After a restart the manager never ended its staleness check ([N1043](1043-promises-from-different-times.md)). It also confirmed
no deletion, and a recovery never had all of a server's records.

**Cause.** The manager declares a server down after 4 s of silence, and forgot its link then. So each report seemed to come on a new link, and such a report may be of any age.

**Fix.** The manager remembers the link of a server's last report while the server is down. A link has one request at a time and its number is never used again, so the next report on it was made after the last response, however late it comes.

**Tests.** `servers_that_are_heard_only_every_few_seconds_end_the_staleness_check`, `they_also_show_a_recovering_manager_their_records` and `they_also_confirm_a_deletion` fail without the fix and pass with it.

**Cost.** It caused [N1284](1284-a-report-that-was-given-up.md), which is fixed. The first version held the response to such a report, which delayed the sync check, and `health_follows_the_members_and_names_the_cause` failed. Such a server is still called down, and must still pass a sync check when it reports again.

**Not covered.** A server gives up a call after 6 s. One whose every call takes longer gets no response at all, and is cut off from the manager.
