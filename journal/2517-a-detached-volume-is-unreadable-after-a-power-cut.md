# 2517: A detached volume is unreadable after a power cut

**Found by** an independent test of the core, by a model, on real processes.

**How it showed.** Two of six servers stayed down, and a cleanly detached volume could not be read (P19). A restart of the manager alone does the same.

**Cause.** A reader needs a new record, and each start of the manager first wants q answers from the idle log.

**Open.** The cause was read in the code, and no fix has been tried.

**Test.** `lab/reproducers/finds/slow/a_detached_volume_is_unreadable_after_a_power_cut_that_two_servers_do_not_survive.py`, which is expected to fail.
