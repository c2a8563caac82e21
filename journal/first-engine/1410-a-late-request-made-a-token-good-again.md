# 1410. N1410: a late request made a spent token good again

**Fixed.** It broke P59, by which a token works once, and expires. It was found in an attempt to break the fix of [N1283](1283-a-repeated-token-request.md), and did not come with that.

**How it showed.** In tests of the manager. A request for a token is held up, the command asks again, and it prints the token. The token then expires, or admits a key that the admin revokes by that key.
When the first copy of the request arrives, the same secret admits a key again, even as an admin.

**Cause.** A repeated request for a token is applied again. It left a token with the same hash alone, but only after it had removed the spent ones. Neither an expiry nor a revocation that names a key overtakes it.

**Fix.** A request that has been applied gets its response again, and makes no token.

**Cost.** None, and no format changes.

**Tests.** `a_late_request_does_not_renew_a_token_that_has_expired` and `nor_one_that_has_admitted_a_key_which_was_then_revoked` failed before the fix.
`a_request_for_a_token_is_repeated_across_a_restart_and_does_not_prolong_it` shows that an ordinary repetition still succeeds. It was not played on real processes.
