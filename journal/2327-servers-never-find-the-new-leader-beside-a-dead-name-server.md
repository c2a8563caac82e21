# 2327: With slow lookups, servers never find the new leader

**Found by** an independent test of name servers, etcd and NBD clients, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

`servers_never_find_the_new_leader_beside_a_dead_name_server.py`. **Hang.** P54, P30. **An ordinary fault.**

- **Trigger.** Several managers, listed by name, and a lookup that takes well over 5 s: here 10 s, from one dead name server of two and a `search` list of two domains. The leader is then restarted cleanly.
- **Seen.** 0 of 6 healthy servers are up after 90 s, and `volume create` is refused throughout. Admins and gateways do reach the leader, and a restarted gateway reads. The servers blame the manager: "the peer did not answer in time".
- **Cause.** The handshakes under way belong to one call (`crates/control/src/client.rs:173`), and a server's call ends after 5 s (`crates/server/src/heartbeat.rs:30`, `client.rs:210`). Each call drops its dials before they end, and the next begins anew.
  With lookups of just 5 s it is a race, and `create` worked after 27 s. Gateways and admins have the same limit at 15 s.
- **Showed** 4 of 4. Control: 0 of 2. With one manager, whose dial is not given up, the same fault passes (1 run).
- **Fix.** Keep the handshakes in the `ManagerClient` from call to call, or keep the last good addresses.

**Test.** `lab/reproducers/finds/outside/servers_never_find_the_new_leader_beside_a_dead_name_server.py`, which is expected to fail.
