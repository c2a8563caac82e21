# 2877: `can-stop` said yes beside a full small server

**Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** One of six servers had under half the others' size, and was full. `can-stop` succeeded for another, and with that one stopped the guest's overwrites hung (P30, P104). `maintenance start` and `revoke` without `--force` did the same.

**Cause.** They asked only whether the other members were up and whole. A server that its groups write past is whole until a commit has a part that it lacks.

**Fix.** Such a server blocks a stop once it is full, and does not count towards the quorum that a revocation must leave.

**Cost.** Beside it, a rolling restart by `can-stop` waits until it is replaced or has room. One that is not full yet blocks nothing, and can still fill during a long maintenance.

**Tests.** `no_server_is_stopped_or_revoked_beside_a_full_one_that_its_groups_write_past`, and `can_stop_says_yes_beside_a_full_small_server.py`.
