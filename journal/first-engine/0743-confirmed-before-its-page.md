# 0743. N743: a relearned revocation was confirmed before its page was sent

**How it showed.** In a test of the manager with 512 earlier revocations. A relearned one was confirmed while too few servers had it (P58).

**Cause.** [N702](0702-relearned-and-confirmed-at-once.md) waits for one response, but a response holds only 256 revocations.

**Fix.** A server counts only with a report that follows a later response than its last full page.

**Test.** `a_relearned_revocation_is_not_confirmed_before_its_page_is_sent` fails without the fix and passes with it.

**Cost.** In a cluster with 256 revocations or more, a server that has just connected confirms none until it has had all pages.
