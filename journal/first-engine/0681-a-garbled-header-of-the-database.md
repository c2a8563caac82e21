# 0681. N681: a sector that a power cut garbles destroyed the manager's database

**How it showed.** This is [L27](0127-a-garbled-sector.md) for the embedded database. With noise in the first sector of `manager.redb`, redb refuses the file as not being a database. The manager then needs a back-up, and loses
what it has acknowledged since, unless the servers have it.

**The cause.** redb rewrites its header in place at every commit, and both of its commit slots are in that one sector. Its other writes go to pages that no durable commit uses.

**The fix.** Each header is first synced to `manager.redb.header`, with a hash. A database that does not begin with redb's magic number gets that copy when it is opened.

**Why it is safe.** The copy is written only when the database's own header is synced, and that is written only when the copy is synced. So a power cut garbles at most one. If it is the database's, the copy is the header that was being written.
The file is then as if that write had overtaken the commit's other pages, and redb goes back to the commit before if those are missing. A database that has its magic number is never touched, so an old copy of `manager.redb` beside a newer
header stays what it is.

**The test.** `a_header_that_a_power_cut_garbles_loses_no_commit` fails without the copy. It garbles the header both with and without the pages of the last commit.

**The cost.** A commit takes four syncs where it took two. The data directory has one more small file, and the database's format is the same.

**What is left.** Damage that spares the first nine bytes is not mended, and neither is a sector that cannot be read at all. etcd keeps its own files, and was not looked into.
