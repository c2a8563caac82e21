# 4223: A new pod got a detached mount

**Found by** an independent test of clients and connectors, by a model.

**How it showed.** An idle claim was detached while its gateway was cut off from the manager, and another node changed a file. A new pod on the first node read the old file from the host's cache.

**Cause.** The bridge's check only opened a connection, which the gateway answers from memory.

**Fix.** It also reads a sector, which takes the servers' check of the fence. An error of that sector alone does not count.

**Cost.** A pod's start, and an expansion, wait while the volume cannot be read.

**Test.** `a_new_pod_is_not_given_a_mount_whose_gateway_has_not_heard_of_the_detach`.
