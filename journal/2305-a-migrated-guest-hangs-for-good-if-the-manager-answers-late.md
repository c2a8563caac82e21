# 2305: After a live migration the guest hangs for good, and its gateway is accused with `certain` evidence

**Found by** an independent test of shared mode, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

- **Script:** `a_migrated_guest_hangs_for_good_if_the_manager_answers_late.py`
- **Kind:** hang, and a false accusation. **Promises:** P22, P41, P33.
- **Trigger:** an ordinary fault. For three seconds around the standby's first write, the manager's answers take three seconds to reach the new host, and the guest also has a read in flight. Nothing is lost, and the network is perfect afterwards. The write had not ended a minute later, and a later read hangs too. `status` lists the gateway: "asked for what its grant does not allow", `certain`, 420 times, from all six servers.
- **Cause:**
  1. The stuck read has the standby take the next shared log's record from the servers, with its old read-only grant (`crates/volume/src/forwarding.rs:45-55`).
  2. The takeover's answer has the grant to write, but an older revision, so `Session::update` throws all of it away (`crates/task/src/session.rs:82-87`). The handle becomes a writer all the same (`crates/client/src/network.rs:452-456`).
  3. The write is signed under the read-only grant, which it keeps (`crates/volume/src/sharing/sharer.rs:232, 250`), and is refused for ever (`crates/log/src/shared.rs:203-217`).
  4. The log stays empty, so the steward never closes it. The change stays unsettled, so the handle never becomes the holder, and `way` (`crates/volume/src/handle.rs:404-420`) lets no other request through.
- **Shown:** 5 of 5. The control held 4 of 4.
- **Fix:** in `Session::update`, keep the stronger of two grants of one attachment and epoch, whatever their revisions. Also let no change begin under a grant that may not write.

**Test.** `lab/reproducers/finds/sharing/a_migrated_guest_hangs_for_good_if_the_manager_answers_late.py`, which is expected to fail.
