# 2481: What the store and the manager wrongly assumed of Linux and redb

**Found by** an independent review of what the design assumes, by a model. None of these has shown in a cluster.

| mismatch | fix | test |
|---|---|---|
| The file system's size decided how many files of slots were opened, and a failed `statvfs` counted as 0. A store of over 8 TiB could give up parts. | Every file that exists is opened, and a failed `statvfs` is an error. | `no_part_is_given_up_because_the_file_system_reports_a_smaller_size` |
| Without `O_DIRECT`, Linux marks pages clean after a failed sync. A reopened store took them for durable. | Such a file's cached pages are dropped when it is opened. | None: it needs a failing device under a file system without direct I/O. |
| Of several new levels of a data directory, only the last was synced. | `create_directory` syncs each. | None: it needs a power cut. |
| The copy of redb's header was used only if the first 9 bytes were bad. | It is also tried when redb calls the file corrupt. | `a_header_that_is_garbled_behind_its_first_bytes_loses_no_commit` |
| A write that io_uring ended with EAGAIN or EINTR was a fault. | A thread repeats it. | None: it needs such a driver. |
| A repair by `check_integrity` went unnoticed. | It is logged. The rows' own checksum decides whether they are used. | None. |

**Left as it is.** After a reflink copy on XFS, an overwrite of the journal needs new space. On a full file system that is a fault, and the server counts as down (entry 2391). Nothing that it has confirmed is lost.
