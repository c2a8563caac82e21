# 2314: With no manager, reads hang once four servers have restarted

**Found by** an independent test that checked recorded requests against every promise, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal.

- **Kind:** hang. MANAGER.md names the wait, but it is on no list of bugs. **Promises:** P43, P9, P30; README ("reads go on").
- **Trigger:** the manager is down. Four of six servers get SIGTERM in turn, and start again with their disks. All six run, and an exclusive guest's read gets no answer. By reading, writes stop after two.
- **Cause:** a server speaks for no log until a manager has admitted its run (`crates/member/src/standing.rs`; PROTOCOL, "A server that starts"), so the fence check lacks its 2f+1 members.
- **Script:** `reads_hang_after_servers_restart_without_a_manager.py`; control: no restart.
- **Fix:** it takes a change of the protocol, such as admission by q peers of the log. Admission is what guards against an old disk, so it cannot simply go.

**Test.** `lab/reproducers/finds/history/reads_hang_after_servers_restart_without_a_manager.py`, which is expected to fail.
