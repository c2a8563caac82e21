# 0302. N302: a later record hid a lost one from the manager

**How it showed.** A server takes a lost record of one group from a liar, before it has heard of the term. It also gets a record of another group that was signed in the term. The report that carries its promise
shows only that one, so the manager may take the first group for up to date, as in [L12](0112-a-lost-record-handed-round.md). The test shows the report; no run has lost a write this way.

**Cause.** A report shows only the newest record of each kind, and a term's records are newer than every lost one.

**Fix.** A server that is sent an older record than its own shows its own in the next report. The manager's first response has both the proof of the term and the first page of records.

**Test.** `a_record_that_the_manager_lacks_is_shown_though_the_server_has_a_later_one`, which failed without the fix, and the story `a_lost_record_that_was_taken_before_the_promise_goes_to_the_manager_too`,
with the mutant `lost_records_stay_hidden`.

**What is left.** A page has 256 groups, or 1,024 records in all. A server with more shows such a record only some reports after its promise. If the report that shows it is lost, the record is next
shown by a peer that withholds it.

**Cost.** None in the formats.
