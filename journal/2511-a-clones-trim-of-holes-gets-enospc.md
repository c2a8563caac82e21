# 2511: A clone's trim of holes gets ENOSPC

**Found by** an independent test of the clients and connectors, by a model, on real processes.

**How it showed.** On full disks, a new clone could not trim blocks that its parent had never written (P35).

**Cause.** A clone begins with an index and no quota, and `Space::reserved_parts` exempts only an empty index.

**Fix.** A trim that has been refused looks its blocks up, and succeeds if all are holes. It takes effect at that lookup, and needs no entry. That also holds once snapshots have taken the reserves.

**Cost.** Such a trim first waits for the manager's refusal.

**Test.** `lab/reproducers/finds/snapshots/a_clones_trim_of_holes_gets_enospc.py`.
