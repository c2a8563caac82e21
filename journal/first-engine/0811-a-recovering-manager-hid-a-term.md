# 0811. N811: a recovering manager hid another manager's term

**How it showed.** In a test of the manager. A deletion is lost, and the next manager says that it is not in force. A third starts on the first one's database, signs the proof of its term for the liar, and is copied. The other servers then make it recover,
but it sent them that proof too. A fourth manager, on the copy, saw no term but its own, and deleted the volume.

**Cause.** A server keeps only its highest proof, so the third manager's replaced the only trace of the second.

**Fix.** A recovering manager sends no proof.

**Test.** `a_recovering_manager_does_not_hide_another_ones_term` fails without the fix and passes with it.

**Cost.** None. A manager that starts as a recovering one never had a proof to send.
