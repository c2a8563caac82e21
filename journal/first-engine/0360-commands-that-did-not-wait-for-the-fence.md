# 0360. N360: three more commands returned before their fence held

**How it showed.** In the schedule of [L23](0123-a-write-after-detach.md), the old guest had a write acknowledged after `volume attach --force` to a standby's gateway had succeeded. So it had after `revoke` and after `node remove --force`.

**Cause.** An attach to a gateway waited only until the gateway served the attachment, which a standby does already. The other two commands waited for nothing.

**Fix.** `volume attach --force` always waits for `fence_holds`. `revoke` and `node remove` note which volumes the node has, and then wait for the fence of each.

**Tests.** `lab/reproducers/write_after_detach.py`, with `standby`, `revoke` and `remove`, fails without the fix and passes with it.

**Cost.** These commands fail after 60 s, with the change made, if fewer than 3f+1 members of some group, joiners aside, report to the manager. `revoke` and `node remove` take `--wait`, and list all volumes first if the node has any.

**Limits.** `revoke --force` is meant for servers that are away, and waits only if `--wait` is given. Nothing waits for a grant that the manager has forgotten, or for the fence of a change of key. `volume delete --force` does not wait either:
a write that is acknowledged just after it is destroyed with the volume.
