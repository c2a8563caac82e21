# 1400. N1400: the audit stopped a recorder that was still being loaded

**The audit's harness is fixed, and the product is unchanged.**

**How it showed.** A run of the CI on a quiet machine failed in `false_flooding.py`, with `SIGTERM stops ('load',) cleanly: [-15]`. Every claim about the cluster held.

**Cause.** The script starts the recorder, joins one more gateway, and stops the recorder. On a fast machine the join takes less time than Python needs to load the recorder and install its handler, so the signal simply killed it.
No program can prevent that. Any other `stop` that closely follows a `start` had the same race.

**Fix.** `Cluster.stop` sends the signal once the kernel says that the process catches it. It still demands the exit status 0, within the same time.
A process that never installs a handler gets the signal after the audit's usual patience, and is blamed as before.

**Test.** `lab/reproducers/stop_a_starting_load.py` stops the recorder as soon as it has been started. It failed 3 times of 3 without the fix, and passed 100 times of 100 with it. It also demands that a process which fails on the signal is still blamed.

**Cost.** None.
