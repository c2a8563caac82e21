# A trash for deleted volumes

An independent test, by a model that played an operator of Ceph, destroyed a volume and all its snapshots with one tenant's `DELETE`. A provider needs a day in which to undo that, and no script that deletes to make room may break.

## Where the trash is recorded

| option | why not, or why |
|---|---|
| A table of the manager alone | A manager restored from an older back-up would find the volume alive under its name, beside the next volume of that name. A confirmed deletion would be undone. |
| A renaming to a reserved name | Relearning comes free. But every list, quota and bill would have to leave such names out, and a deletion during a renaming would need a third name, which a restarted manager takes for a sign of an old state. |
| A field of the signed record, and the entry counts as deleted | Chosen. Names, tenants' quotas, bills and confirmations already treat a deleted entry rightly, and remnants have shown that the upkeep goes on for one. |

So a deletion is the usual notice and fence, whose record also voids all grants and has the time. The steward then closes the log, as after a detach, which is what keeps the last acknowledged writes. A purge is the former deletion.
The record has only the time of the deletion, so a change of the setting applies to what is in the trash already.

Three places took "deleted" to mean "will never be used again", and each was found by reading:

- A rollback that was pending at the deletion would have turned the volume into a remnant, without its contents.
- A manager on a state from the volume's time in the trash refused a host's claim outright, though the volume had been restored and attached since.
- The same manager would purge it, if its time were up. A relearned record replaces all wishes, but the manager waits for the log's answer anyway before it wishes for that.

A restore waits until the record says that the volume is in the trash. Otherwise a proposal could be under way that neither the record nor the wishes explain.

## When the space is needed

| option | why not, or why |
|---|---|
| Only when a need cannot be met | It keeps volumes longest. But the disks would then always be full, with no spare space for the cleaners and none for a rebuild. |
| Only above a fill of 80% | A guest can fill a small disk's last fifth between two reviews, and would get ENOSPC. |
| Both | Chosen. 80% is where the status already asks for deletions. A need that no loan can meet waits for a purge, as it waits for a recall. |

The review also runs in the deletion's own turn. On full disks the volume so never enters the trash, and the deletion is exactly what it was.

A volume in the trash costs as much as an idle one, and a tenant at its default rate of changes could delete 200,000 a day. So each tenant keeps ten times as many as it may have.

## What the old tests showed

With the trash turned on, 540 of the manager's 561 tests passed as they were. The others wait for a volume's destruction, so that world has no trash unless a test asks for one. Among the scripts on real processes, all that delete to make room passed.
Those that failed delete a volume whose disks are lost, and then expect a healthy cluster. If an admin has given the servers up, the volume is now purged. With blank disks it is not, since the former disks may yet come back, and the status says what to do.
