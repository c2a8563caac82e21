# 2028: A command goes on with another volume

**Found by** an independent test of snapshots, by a model.

**How it showed.** A volume was renamed amid an `import-diff`, and another got its name. The command succeeded, and had taken its snapshot of the other volume.

**Cause.** Each step went by name. So did the later steps of `resize --reconnect`, `limit`, `flatten`, `attach`, `detach` and `snap rollback`.

**Fix.** These commands tie their client to the volume that they have found. Each later look compares the id, and each later change looks after it has taken its stamp, so no renaming fits in between. That replaces the check behind the prompt of `volume delete`.
It costs one request for each such change. A command whose volume is renamed fails, and does not follow it. The API's waits for attachments and snapshots still go by name.

**Test.** The reproducer `import_diff_takes_its_snapshot_of_another_volume.py`.
