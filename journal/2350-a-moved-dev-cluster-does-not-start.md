# 2350: A dev cluster that was moved to another disk does not start, and its hint cannot be followed

**Found by** an independent test of the upgrade and the operator's tools, by a model.

**How it showed.** `vol0` was detached, and the directory copied. `dev up` said to run `manager confirm`, and had just stopped the manager again (P114). It also failed for good after `revoke gateway-0`.

**Cause.** The manager of a copy doubts all names, so it refused the attachment, and a failed `dev up` stops what it has started.

**Fix.** `dev up` confirms the name of its own volume before it attaches that, and only to gateways that are still registered.

**Tests.** The finder's `a_moved_dev_cluster_does_not_start.py`, and the same with `revoked`.
