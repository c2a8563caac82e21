# 2842: A dead sharer's 20 s did not run while its writes waited for the rate limit

**Found by** an independent test of the clients, by a model, on real processes.

**How it showed.** A throttled guest's host was powered off behind a proxy. Its writes went on landing, and undid those that a survivor made 25 s later (P1, P78).

**Cause.** The 20 s of [2641](2641-a-killed-sharers-write-outlived-its-wait.md) counted from the end of the wait for the limit, which had no bound.

**Fix and cost.** Those of [2841](2841-a-killed-sharers-write-outlived-its-rate-limit.md): only the reply waits.

**Test.** `lab/reproducers/finds/writes/a_powered_off_sharers_write_outlasts_20_s_in_its_rate_limit.py`.
