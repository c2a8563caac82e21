# 2322: With 2f servers down or full disks, a guest with ONE waiting write cannot read, if its host has nine other busy guests

**Found by** an independent test of the clients, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

- **Kind:** hang. **Promises:** P19, P90; with `full`, P35.
- **Script:** `a_read_hangs_behind_one_stalled_write_on_a_busy_host.py`, also with `full`.
- **Trigger:** ordinary faults, default memory, only QEMUs. Nine guests have 15 writes of 1 MiB waiting. The tenth sends one write of 1 MiB and a read of 4 KiB. The read hangs for as long as the write does, while a second connection reads at once.
  This is not the older bug that takes 1,024 writes on one connection. GUESTS.md says that other requests overtake waiting writes up to 64 MiB.
- **Cause:** the neighbours' writes use up the shared budget of 124 MiB, and 1 MiB plus its overhead does not fit the reserve (`crates/gateway/src/budget.rs:25`, `185-193`). So the write is served in parts, and its connection reads
  no other request until the last part has ended (`crates/gateway/src/session.rs:360`, `419`; `crates/nbd/src/transmission.rs:75`).
- **Shown:** 3 of 3, and 2 of 2 with `full`. **Control** (idle neighbours; the read ends at once): 0 of 3, and 0 of 2.
- **Fix:** a stalled volume should not keep more than an even share of the budget, and a write that must wait could have its payload set aside so that the connection reads on. A zeroing in parts has no payload, and need never hold up its connection.

**Test.** `lab/reproducers/finds/clients/a_read_hangs_behind_one_stalled_write_on_a_busy_host.py`, which is expected to fail.
