# 4207: The fence agent called a node off that still wrote

**Found by** an independent test of clients and connectors, by a model, on real processes. The manager was cut off from the servers, so the agent's `off` failed. Its `status` then said "off", and a later write of that node was acknowledged.

**Cause.** `status` looked only at the manager's list of attachments, and not at whether the servers have the fence.

**Fix.** It fails while a volume's `fence_holds` is false. So it also fails, and does not say "off", while another node's fence on the same volume is unconfirmed.

**Test.** `the_fence_agent_calls_a_node_off_only_once_the_servers_refuse_it`.
