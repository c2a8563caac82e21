# 0139. S9: a power cut left a new database that never opened

A power cut during the manager's first start, or during a restore, left a `manager.redb` that redb refused at every start
with "magic number mismatch". Nothing was lost, but somebody had to delete the file.

**The cause.** The file was made under its final name.

**The fix.** It is made as `manager.redb.new`, and then renamed. The directory is locked meanwhile, so that two managers that
start at once cannot each get a file of their own.

**The test.** `lab/audit/power/setup.py --only first_start_of_manager`, and `--only restore`, cut the power at every change that the
step makes. Both fail with the old binaries. The script now takes its ports from `$PORT`, and uses 200 of them instead of 420.

**The cost.** A few more syncs, once.
