# 2204: A stranger halts a resumed manager

**Found by** an independent test of the guards against faulty peers, by a model, on real processes.

**How it shows.** A restored manager goes back into recovery after `resume`, and refuses changes until an admin resumes it again. That takes anybody who reaches the ports, once for each volume that was created and deleted after the back-up.

**Cause.** Servers do not report deleted volumes, so a recovery never learns of them. The manager takes a signed record from any key, and one that it lacks proves its state old.

**Open.** An untried fix is to adopt the deletion of a volume that is older than the last recovery, and begin no new one for it.

**Test.** `a_stranger_with_a_deleted_volumes_record_does_not_halt_a_resumed_manager`, expected to fail. It passes with a live volume's record.
