# 0606. N606: a host went on writing after `node remove`

**How it showed.** On real processes. A gateway is cut off from the manager, which starts on a copy from before the gateway's attachment. `node remove` succeeded at once, and the guest's next write was acknowledged (P39).

**Cause.** The command fenced only the attachments that the manager knew of. Any start may be on an old copy, and to fence every volume would stop all guests.

**Fix.** The command also revokes the key of a gateway or a library client, and waits until that is [confirmed](0540-acknowledged-before-it-was-safe.md). The library's `remove_node` does not, so imports and exports leave no revocations.

**Test.** `write_after_detach.py unlisted` fails without the fix and passes with it.

**Cost.** A removed host needs a new key to join again, as a removed server does. Every server keeps one more record. The command fails after `--wait` if any group has fewer than 3f+1 settled members up.
