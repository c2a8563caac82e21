# 2305: After a live migration the guest hangs for good, and its gateway is accused with `certain` evidence

**Found by** an independent test of shared mode, by a model.

**How it showed.** Around a standby's first write, the manager's answers took three seconds, and the guest also had a read in flight. The write never ended, later reads hung too, and all six servers
accused the gateway of asking for what its grant does not allow (P22, P41, P33).

**Cause.** A session ordered the manager's answers by the revision of its newest record. The stuck read had fetched the next log's record from the servers. So the takeover's answer looked late, and the session
threw away its grant to write. The write was signed under the read-only grant, and refused for ever.

**Fix.** A session orders the grant and the demands by the revision with which the manager gave *them*. What a server shows goes through `Session::update_records`, which changes only records.
The result no longer depends on which of the two arrives first.

The other option was to keep the stronger of two grants. That leaves the mode and the claim stale.

**Tests.** `a_takeovers_answer_counts_though_a_server_has_shown_a_later_record`, and `lab/reproducers/finds/sharing/a_migrated_guest_hangs_for_good_if_the_manager_answers_late.py`.

**Cost.** None.
