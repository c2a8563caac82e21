# 2523: A volume never opens while a snapshot waits

**Found by** an independent test of the core, by a model, on real processes.

**How it showed.** A gateway crashed with 2,400 small writes in the log, on disks of 20 ms an operation, and an admin asked for a snapshot (P7, P22).

**Cause.** The close needs 49 s, and keeps no progress. The gateway is deposed after `PIN_PATIENCE`, and deposes the steward after `STEWARDS_TURN`.

**Open.** The cause was read in the code, and no fix has been tried.

**Test.** `lab/reproducers/finds/slow/a_volume_never_opens_on_slow_disks_while_a_snapshot_waits.py`, which is expected to fail.
