# 0832. The check of a closed block counted quarantined pieces

**How it showed.** In one random run at 4+2, the check said that a block could change after its close. No read had returned a wrong answer.

**Cause.** The check was wrong. Three stale disks had quarantined their pieces of a dead write, and deleted them. A power cut brought the pieces back, as a store may. Their entries in the metadata stay for just that reason, so no member
serves them. The check counted every piece on a disk.

**The change.** It leaves out a piece whose quarantine is durable. That run then passes. The mutants `stale_disk_is_believed`, `quarantine_is_forgotten` and `quarantine_metadata_goes_early` are still caught.
The new story `quarantined_pieces_that_a_power_cut_brings_back_finish_no_write` has a liar try to finish such a write. It passes with either form of the check.
