# 2110: A volume's name hid an old database

**Found** by an independent test of the CSI driver and the gateway, by a model. The manager refused a database of release 0.1 with "nothing was changed", but had written to it.

**Cause.** The check of 2044 searched the file's bytes for the key that names the format. A volume named `db-meta`, followed by a random byte, could look like another format's key.

**Fix.** If the bytes hold an earlier key anywhere, a copy in memory is opened and asked for that row. The bytes alone decide only if the copy is damaged. Only such a file costs a second check at the start.

**Tests:** `a_value_that_looks_like_a_formats_key_does_not_decide_the_format`, and `a_volume_named_meta_lets_the_manager_change_an_old_database.py`.
