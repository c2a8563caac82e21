# 2643: A clean restart gives EIO to a write that waits for the manager

**Found by** an independent test that checked recorded requests against every promise, by a model.

**How it shows.** The manager is down, and a sharer has used up its share of the log. Its gateway is restarted cleanly, and the guest's waiting write gets EIO, though it has changed nothing (P30, P43).

**Cause.** The write's entry has been offered to the members, and some may have stored it. Only a close tells whether it counts, so the stopping gateway must keep its entry in the ledger.

**Open.** A refusal does not settle it: a member may store a copy that is still on its way, once it has collected older entries. The next process could ask the index for the entry's stamp, as a running sharer does after a close.
That needs the stamp of each entry in the ledger, before the entry is sent. It was not built.

**Test.** `lab/reproducers/finds/writes/a_clean_restart_gives_eio_to_a_write_that_waited_for_the_manager.py`, which is expected to fail.
