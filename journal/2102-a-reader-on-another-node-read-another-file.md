# 2102: A reader on another node read another file

**Found** by an independent test of the CSI driver, by a model. A volume was mounted `ReadOnlyMany` on one node and written on another. A later pod read one file's bytes in another file.

**Cause.** The controller compared modes only on one host, and the reader's kernel kept its old metadata.

**Fix.** It compares them on all hosts. An admin's read-only attachment of the volume therefore keeps a writing pod from starting.

**Test:** `a_volume_has_no_reader_on_one_host_beside_a_writer_on_another`.
