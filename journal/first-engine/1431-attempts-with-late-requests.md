# 1431. Attempts to break the fix of N1410, and the other requests that may arrive late

## The fix of N1410

[The fix](1410-a-late-request-made-a-token-good-again.md) held. `a_repeated_token_request_succeeds_on_an_old_copy_only_with_a_token_that_works` repeats the request on copies with and without the token.
A copy that no server can tell from the newest makes the token or has it. A recovery withdraws every token, and its `resume` overtakes the request. By reading, a standby that takes over is a restart, since the token and the idempotency key are in one transaction.

A repetition still succeeds if its token has meanwhile expired, or has gone with its node by the end of a removal. The token was made, so a slow response to the first copy would have said the same.

## The other requests

These were only read. Apart from the request for a token and [`resume`](1430-a-late-resume-ended-a-later-recovery.md), thirteen requests are applied again when they are repeated. None has targets, and eleven only ask. `CheckDeletion` may have a record signed anew, but it names its volume by an id, which is never used again.
The other two are `StartSyncCheck` and `StartScrub`. A late copy orders one more check or scrub, which costs time.

A revocation that names a key was not overtaken by a change that names the key's node. That was [N1436](1436-a-late-revocation-by-key.md).
