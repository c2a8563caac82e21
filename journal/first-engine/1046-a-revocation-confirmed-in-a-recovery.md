# 1046. N1046: an old copy undid a revocation that was confirmed during a recovery

**How it showed.** In `hostile_schedules`, at seed 3438 in mode 491. A revocation is lost with its manager, and the next manager revokes another key. The first revocation then turns up, which begins a recovery. Every server gets it, and the manager says
that it is confirmed. A start on a copy from just before that recovery accepted the key again. The servers still refused it, but that does not stop an admin.

**Cause.** A report shows only its server's newest revocation, and a recovering manager [sends no proof](0811-a-recovering-manager-hid-a-term.md). So nothing showed the copy that it lacked anything.

**Fix.** A manager that may not sign confirms no revocation, as it confirms no volume's record. After `resume`, the servers that confirm have promised a term which every earlier copy lacks.

**Test.** `a_recovering_manager_confirms_no_revocation` and that seed fail without the fix and pass with it.

**Cost.** A `revoke` that is waiting when a recovery begins waits for `resume` too.
