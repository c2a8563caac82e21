# 2664: A host's revoked API token is obeyed on a snapshot

**Found by** an independent test of the clients and connectors, by a model, on real processes.

**How it showed.** The API made a token for a host, and revoked it. A manager on a snapshot obeyed it until the servers reported.

**Cause.** After [2529](2529-a-revoked-token-that-the-api-made-is-obeyed-on-a-snapshot.md) a token waited if it rested on an admin's key or on none. This one rests on its host's.

**Fix.** Every token of the state waits, also one for joining, and even if the manager's key has vouched for an admin.

**Cost.** While the servers are away, a vouched admin must make new tokens.

**Tests.** `a_hosts_token_that_a_token_has_made_waits_for_the_servers_after_a_start`, and `a_revoked_hosts_token_that_the_api_made_is_obeyed_on_a_snapshot.py`.
