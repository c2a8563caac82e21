# 2841: A killed sharer's write waited for its rate limit, and undid a survivor's

**Found by** an independent test of the clients, by a model, on real processes.

**How it showed.** A guest was killed with 16 writes behind `--bandwidth 1M`. A survivor overwrote one place, and its host was detached. The dead guest's write landed there 15 s after its death (P1, P78).

**Cause.** Only the shared path asked whether a write was [abandoned](2641-a-killed-sharers-write-outlived-its-wait.md). When this one's turn came, its gateway held the volume alone.

**Fix.** An abandoned write begins on no path. And a sharer's write no longer waits for its rate limit at all: it starts at once, and its reply waits.

| option | why not |
|---|---|
| Take abandoned writes out of the limiter | It cures this, but not a death that does not show. |
| Count the time in the limiter as a stall | The gateway would hang up on live guests that are only throttled (P51). |
| Leave throttled writes unread | They then outlive their client in the socket or the proxy, where no timer runs. |

**Cost.** A sharer's writes reach the servers ahead of its limit by what it has in flight, which is at most 64 MiB for each connection. Its rate over time is the same.

**Tests.** `a_halted_write_does_not_begin_though_its_host_holds_the_volume`, and `lab/reproducers/finds/writes/a_killed_sharers_write_waits_for_its_rate_limit_and_undoes_a_survivors.py`.
