# 2392: A full server that restarts cleanly never gets back what rot destroyed

**Found by** an independent test of the fixes of moves, by a model.

**How it showed.** A full server lost parts to rot, and was restarted before their repair. It spent the freed slots on parts that it had never had. A volume that could be read without two servers then hung (P25).

**Cause.** The list of damaged parts, for which entry 2063 keeps the slots, was only in memory.

**Fix.** Each segment with damaged parts has a row, until they are rebuilt or dead. The key says everything, so a start reads no value.

**Tests.** `a_full_member_gets_back_a_rotten_part_though_it_restarts_first`, and `lab/reproducers/finds/moves/a_full_server_that_restarts_never_gets_back_what_rot_destroyed.py`.

**Cost.** A row for each damaged segment, in a new table. The format stays `parts-2`, since release 0.2.0 passes over the rows of tables that it does not know.
