# 2044: The previews had our formats' names

**Found** by a model, which started this tree on a cluster that `next/` had written at 04c87562. A server opened its disk and wrote to the journal. The manager said that nothing was changed, and had changed both its files.

**Cause.** The records had changed since then, but the disks were still `parts-1` and the rows still format 8. redb writes to any file that it opens.

**Fix.** The formats are `parts-2` and 9, and a database in format 8 is recognised by its bytes. The gateway's ledger names its format. In the same trial, the manager, a server, a restore and `dev up` now all refuse,
no file changes, and the preview reads its volume afterwards.

**Cost.** A preview's volumes must be exported and imported. `stonework upgrade` was tried, and fails with "keeps changing hands", leaving no volume under the name.

**Tests:** `an_earlier_database_is_refused_untouched`, `a_disk_that_may_hold_quick_writes_is_refused_untouched` and `a_ledger_in_the_first_format_is_refused_untouched`.
