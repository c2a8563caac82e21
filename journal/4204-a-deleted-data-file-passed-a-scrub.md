# 4204: A deleted data file passed a scrub

**Found by** an independent test of the write path, by a model, on real processes. `slots-0` was deleted under three running servers in turn. Each scrub found nothing and `--wait-ok` succeeded. A clean restart then lost the volume.

**Cause.** A server went on using the file, which it had open. It only looked whether the file that names the format was still there.

**Fix.** It compares the device and the inode of every one of its files with those that their names have now, five times a second. That also notices a file that is replaced by a copy or moved away, which a count of links would miss. The store then opens afresh, finds the parts damaged, and is not in sync until it has rebuilt them.

**Cost.** Two more `stat` calls in each of those checks, for a disk of up to 8 TB. The deleted file's contents are given up at once, though they could still be read through the descriptor.

**Test.** `a_store_notices_that_any_one_of_its_files_is_deleted_or_replaced_by_a_copy`.
