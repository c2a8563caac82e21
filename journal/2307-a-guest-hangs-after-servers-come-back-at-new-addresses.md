# 2307: Guests hang for good after servers come back at new addresses

**Found by** an independent test of the manager and its restores, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

`a_guest_hangs_after_servers_come_back_at_new_addresses.py`. **Hang.** P7, P22; with `restore` also P85, P88. **Plain use.**

- **Trigger.** 12 servers, one guest, two detached volumes. The manager and the servers are stopped cleanly, and started again with the servers at new addresses.
- **Seen.** 12 of 12 are up, and the guest's write waits for ever (75 s measured). `status` does not say why. After a restore, `resume` also fails with "too few servers have told what they know".
- **Cause.** The steward has one table of addresses, in which the last writer wins (`crates/task/src/session.rs:171-181`). On `ServerRelocated` the manager sends `Locate` with each busy
  volume's credentials (`crates/manager/src/manager.rs:1280`). Their log endpoints are new, but their *group* records still have the old addresses, which the planner replaces only later, and never in a recovery.
  So the last volume puts back the old address of every server outside its own log. Nothing sends `Locate` again, and the other volumes stay in `Stage::Relearning`.
- **Showed** 3 of 3; `plain` 2 of 2; `restore` 2 of 2. Control: 0 of 4.
- **Fix.** Give the steward the registry's endpoints, and never let a group's record overwrite a newer one. Keys pass through the same table, and gateways use the same code.

**Test.** `lab/reproducers/finds/manager/a_guest_hangs_after_servers_come_back_at_new_addresses.py`, which is expected to fail.
