# 4205: A tunnel lands a late write on a newer one, if the gateway is told that there is none

**Found by** an independent test of suspected losses, by a model. It put a tunnel before a gateway with `behind_proxy = false`, and a write on an older connection replaced an acknowledged one.

**Cause.** The setting is the admin's statement that every client connects directly. Over plain TCP, nothing else shows the gateway whether that is so ([3041](3041-plain-tcp-needs-the-admins-word.md)).

**What was checked.** No default of a real installation makes that statement:

- The package's gateway has no TCP port, and `join` writes the setting only for `--no-proxy`. It refuses `--listen` without that.
- A gateway with `listen`, no TLS and no such setting refuses to start.
- The units, the manifests and the examples under `deploy/` do not name it.
- Only `stonework dev` sets it, for a cluster that listens on loopback alone.

So nothing was changed. `reconnect_behind_proxy.py` shows that the default is safe.
