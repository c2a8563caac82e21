# 2405: One server refuses a restored manager

**Found by** an independent test of the fixes to restores, by a model, on real processes.

**How it shows.** The lost manager's last start reached only one server. After a restore with a slow clock, all seems well. Once another server dies, a volume cannot be opened.

**Cause.** The manager [believes a higher term](2338-a-restore-with-a-slow-clock-stops-every-volume.md) only from f+1 servers, so the one refuses every proposal.

**Open.** No fix was tried. A signed term could be believed from one server. By reading, a restart with a right clock cures it.

**Test.** `one_server_refuses_a_restored_manager_for_good.py`, expected to fail.
