# 2347: An `import --create` that was paused for 35 s fails, and leaves half an image under the volume's name

**Found by** an independent test of the clients, by a model.

**How it showed.** After Ctrl-Z the manager removed the silent node, and the import failed. Half the image stayed under the volume's name, detached, where a guest could boot it (P107). So it did after `kill -9`, and after Ctrl-C while the manager was down.

**Cause.** The volume had its name from the start. A failed import had to guess from generations whether another command had used it meanwhile, and tried the deletion once.

**Fix.** The import fills `unfinished-NAME-…`, and renames it when it is whole, as `upgrade` does. The guess is gone, since no other command comes by that name unawares. The deletion waits 15 s for a manager.

An import that is given up while its new name waits for the servers keeps the whole volume, since others may use it by then. At first it did not say so, which an independent test of this fix found (`an_interrupted_import_keeps_its_volume.py`).

**Not chosen.** The manager could delete the volume with its silent node, as it does a temporary snapshot. But a manager on an old copy would then destroy data unasked. A fixed name would let the next import delete the leftover, and also an admin's volume of that name.

**Cost.** The end of an import needs the manager, and waits five minutes for it. Of two imports under one name, the second fails only at its end. A killed import leaves its unfinished volume for the admin to delete.

**Tests.** `an_import_that_has_lost_its_attachment_or_its_manager_removes_its_volume`, `a_copy_that_is_interrupted_or_killed…`, `a_failed_import_deletes_no_volume_that_another_command_has_filled`, and the finder's `a_paused_import_leaves_half_a_volume.py`.
