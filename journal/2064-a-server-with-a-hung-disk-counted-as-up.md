# 2064: A server with a hung disk counted as up

**Found by** two independent tests, by models: one of the disks, and one of upgrades.

**How it showed.** One server's file system was frozen. `status` stayed `ok`, `can-stop` allowed another server to stop, and the guest's writes then hung.

**Cause.** A heartbeat does not touch the disk, and the server's old figures stayed true.

**Fix.** The store has an *outage* while the device has had any task for over 20 s. The server then sends no heartbeat and withdraws its groups from its metrics, so the usual rules for a server that is down apply.
Time in the store's own queue does not count, nor does a pause of the process. Faulting the store was no option, since dropping it waits for the disk.

**Tests.** `a_disk_that_ends_no_write_has_an_outage_until_it_does` and `a_long_backlog_on_a_slow_disk_is_no_outage`. The finder's script fails before the fix, and holds after it.

**Cost.** A disk that needs over 20 s for one task makes its server's logs move. A hang goes unseen for its first 20 s, and for as long as nothing is asked of the disk.
