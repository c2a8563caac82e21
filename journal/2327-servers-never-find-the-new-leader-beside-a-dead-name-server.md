# 2327: With slow lookups, servers never find the new leader

**Found by** an independent test of name servers, etcd and NBD clients, by a model.

**How it showed.** Several managers were listed by name, and a lookup took 10 s. After the leader's clean restart, none of six healthy servers was up in 90 s (P54, P30).

**Cause.** A server's call ends after 5 s, and drops the handshakes that it has under way. The next call began each lookup anew.

**Fix.** That of [2326](2326-one-dead-name-server-stalls-the-managers-on-etcd.md): a lookup outlives the call that began it, and the next call finds its result.

**Test.** `lab/reproducers/finds/outside/servers_never_find_the_new_leader_beside_a_dead_name_server.py`.
