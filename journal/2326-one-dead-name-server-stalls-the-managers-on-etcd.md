# 2326: One dead name server of two stalls the managers on etcd, and guests with them

**Found by** an independent test of name servers, etcd and NBD clients, by a model.

**How it showed.** etcd's `endpoints` had host names, and the first of two name servers was off. A guest whose gateway restarted read nothing for 75 s, healthy servers counted as down, and `volume create` took 50 s or failed (P7, P54).

**Cause.** ureq looks the name up for every call, before it takes a connection from its pool. So each turn of the manager's one thread took glibc's 5 s.

**Fix.** `net::names` keeps each name's last good addresses for the whole process. Only a name's first lookup is waited for. A later one runs on a thread of its own, and gets 50 ms before the last answer is used.
The client of etcd, the calls to the manager and the links to servers all use it. etcd's members are looked up at the start, so that a failover waits for no lookup.

**Cost.** A changed address is noticed up to a second later, or one attempt later if the lookup takes over 50 ms. A name that is withdrawn keeps its last addresses until the process ends.

**Test.** `a_name_keeps_its_addresses_while_lookups_hang_or_fail_and_then_gets_new_ones`, and `lab/reproducers/finds/outside/one_dead_name_server_stalls_the_managers_on_etcd.py`.
