# 1283. N1283: a repeated request for a token was told that it did nothing

**How it showed.** By reading, and then in a test of the manager. The response to `stonework token` is lost, another command changes the same name, and the request comes again. The manager rightly refused it, but said that it "did nothing".
Its first copy had made a token, and so had withdrawn any earlier one of that name. Nobody could use the new token, since the command prints it only after a response.

**Cause.** Most repeated requests are answered from the log of applied ones. One for a token, like `manager resume`, is applied again unless it has been overtaken, and that refusal did not look at the log.

**Fix.** The refusal says that the command took effect once, if the log has it. There is no cost.

**Test.** `a_repeated_token_request_that_was_overtaken_is_not_told_that_it_did_nothing` fails without the fix and passes with it.
