# 4213: A cut pipe of a FAT disk was still imported

**Found by** an independent test of the fix for [4201](4201-a-pipe-that-failed-was-imported.md), by a model. 5 MiB of a FAT image of 32 MiB were imported with the exit status 0.

**Cause.** FAT's boot sector has the signature of a partition table, and zeros in the place of its entries. That counted as a table which ends at byte 0, and any length reaches that.

**Fix.** A table without a partition names no end, so such a pipe needs `--length` unless it fills the volume.

**Test.** `each_kind_names_its_end_and_no_cut_or_extreme_value_panics`.
