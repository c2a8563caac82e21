# 2800: Torture took any new log for a detach in force

**Found by** CI, in `torture_at_4_2_breaks_no_promise_and_porcupine_agrees`. It is a bug of the test.

**How it showed.** In a round with `disk-rollback` and `client-deposed`, torture said that correct servers had agreed to a read under a revoked grant.

**Cause.** The manager answers a request to detach once it has signed the record, which the servers may still lack. So `volume detach` then waits until it is confirmed (P39).
The lying client waited only until its successor knew of any new log. But the restart of a member has the log closed too. The liar then read at once, with a record from before the detach.

**Evidence.** The failed run's logs agree. The rolled-back server came back 60 ms after the liar's attach, and 450 ms before its successor's. The servers first refused the liar as detached 136 ms after the detach.
That round alone passed some 60 times. So the timing was forced, with `lie-client deposed --volume vol0` beside `lie-client retire-loop --volume vol0`.

| liar | attacks | failed |
|---|--:|--:|
| the old one, with no loop beside, here and at 16dfd0b0 | 25 each | 0 |
| the same, beside the loop | 25 each | 1 each |
| the same, printing whether the record that it shows honours its grant | 240 | 5, all with such a record |
| the corrected one, beside the loop | 500 | 0 |
| the corrected one, against servers that keep revoked grants | 10 | 10 |

**Fix.** The liar waits until the detach is confirmed, takes the record of that moment, and waits for an open log. No member may then answer it.
It now also reads with the earlier record as soon as the detach is confirmed, and fewer than 3f members may answer that. So a true fault of this kind would still show.

**Tests.** `client-deposed` itself. `a_detach_amid_a_close_is_answered_before_it_is_confirmed_and_then_voids_the_grant` tries the manager at each stage of a close.
