# 0114. L14: `revoke --force` after a restore shrank a volume

**How it showed.** A volume grows from 4 to 8 MiB after the back-up. The manager is restored and resumed by force while the servers are away, and a host of the volume is revoked by force.
When the servers are back, the volume has 4 MiB, and a block that was acknowledged beyond that cannot be read.

**Cause.** `--force` skipped the check that the volume's record is known to be the newest. Ending the attachment then signed the old size under a higher revision.

**Fix.** The key is retired at once. The node and its attachments stay until the groups have reported, and are then removed as they are after a revocation that a recovery has relearned.

**Test.** `control_plane.py revoke-shrinks`.

**Cost.** Until then, `node list` still shows the node.
