# 2523: A volume never opens while a snapshot waits

**Found by** an independent test of the core, by a model, on real processes.

**How it showed.** A gateway crashed with 2,400 small writes in the log, on disks of 20 ms an operation, and an admin asked for a snapshot (P7, P22).

**Cause.** The close needed 49 s, and an interrupted one keeps nothing. The gateway was deposed after `PIN_PATIENCE`, and deposed the steward after `STEWARDS_TURN`.

**Fix.** The steward's turn now lasts while it makes progress ([2524](2524-volumes-never-open-after-their-gateways-crash.md)).

**Test.** `a_slow_close_ends_while_a_snapshot_waits`, and `lab/reproducers/finds/slow/a_volume_never_opens_on_slow_disks_while_a_snapshot_waits.py`.
