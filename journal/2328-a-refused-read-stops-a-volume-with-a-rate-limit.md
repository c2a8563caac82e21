# 2328: After one read that fails with `OutOfRange`, a volume with a rate limit answers nothing more

**Found by** an independent test of the clients, by a model.

**How it showed.** A program read 1 TiB past the end of a volume that was limited to 200 MiB a second. Its next request would have waited for 87 minutes (P100, P51).

**Cause.** The limiter charged the length before anything had checked it.

**Fix.** The network answers a request that is empty, out of range or a reader's change before the limiter sees it. It costs one more comparison for each request.

**Test.** `lab/reproducers/finds/clients/a_refused_read_stops_a_volume_with_a_rate_limit.py`.
