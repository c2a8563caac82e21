# 2113: A detach from all nodes had no fence

**Found** by an independent test of the CSI driver and the gateway, by a model. `ControllerUnpublishVolume` without a node succeeded when it was repeated, and the old node then synced a file.

**Cause.** The same mistake as in 2105. The first, unconfirmed detach had emptied the list of attachments, so the second call had nothing to wait for.

**Fix.** The API shows a volume's `fence_holds`, and without it such a call fails, to be repeated.

**Test:** `a_detach_from_all_nodes_succeeds_though_the_node_still_writes.py`.
