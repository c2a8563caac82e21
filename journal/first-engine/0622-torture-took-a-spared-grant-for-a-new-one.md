# 0622. N622: torture took a spared grant for a new one

**How it showed.** By reading; no run was seen to fail. Torture lets the sharers wait for a dead manager only after a close has begun, and until each has its new grant. Its evidence for that grant was any call served behind the fence.

**Cause.** A [spared grant](0165-sharers-without-a-manager.md) now serves reads and writes too, while a trim still waits for the manager. So if the manager died in a slow close, a sharer could lose its excuse and then wait at its next trim. The run would fail for a known issue.

**Fix.** The evidence is a trim served behind the fence. Every trim begins with a probe or a scan, which members refuse a spared grant. What is demanded of a sharer that has its grant is the same.

**Cost.** Three requests in a hundred are trims, so the evidence comes later, and a round with a close waits for it at its end.
