# Bugs found by fault tests

One entry for each: what went wrong, what found it, the fix, and the test that keeps it out.

- **A guest got ENOSPC and nothing told the admin why.** The full-disk test on real processes failed in one run of two:
  writes had been refused, yet `status` never spoke of a full disk and no log had a line. `full` is a sample taken once
  for each report, and a store at its limit can be back under it by then. Now `status` also names a disk with less than
  a fifth free, and its server logs that. Test: `a_disk_that_hovers_at_its_limit_is_named_between_its_refusals_too`.
- **One garbled notice set two members against each other for good.** Found by torture (seed 4), and told in
  [0019](0019-catching-up.md). Tests: `a_notice_without_its_senders_signature_is_not_recorded` and
  `a_member_passes_a_notice_that_a_thief_of_its_key_sent`.
