# 2326: One dead name server of two stalls the managers on etcd, and guests with them

**Found by** an independent test of name servers, etcd and NBD clients, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

`one_dead_name_server_stalls_the_managers_on_etcd.py`. **Hang.** P7, P54. **An ordinary fault,** with MANAGER.md's own `[etcd]` table.

- **Trigger.** `endpoints` has host names. The first of two name servers in resolv.conf is off, and the machine has no cache of names, as on a plain Debian. Every name still resolves, after glibc's 5 s. No node and no member of etcd has a fault.
- **Seen.** A guest whose gateway restarts reads nothing for 75 s. Healthy servers count as down 13 to 21 times in that time. `volume create` takes 50 s or fails. No other manager takes over, and a lone manager on etcd does the same.
  In a separate run, one write of a running guest took 53 s, against 0.06 s in its control.
- **Cause.** ureq looks the name up for *every* call, before it takes a connection from its pool (`connect` in its `run.rs`), and that step has no timeout (`crates/manager/src/database/etcd_client.rs:108`).
  So each turn of the manager's one thread takes 5 s, more than callers wait for a handshake or a response (`crates/control/src/client.rs:76-77`). Three idle managers send about 35 queries a second. By reading, no call succeeds once all name servers are away, though the connections are open.
- **Showed** 4 of 4, and 1 of 1 with one manager. Control: 0 of 2. With the same fault and numeric endpoints: 0 of 2.
- **Fix.** Give ureq a resolver that answers from the last good result, and refresh that on another thread.

**Test.** `lab/reproducers/finds/outside/one_dead_name_server_stalls_the_managers_on_etcd.py`, which is expected to fail.
