# 2397: A detached pod hangs while its gateway is paused

**Found by** an independent test of the fixes of the CSI driver, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal.

`a_detached_pod_hangs_while_its_gateway_is_paused.py`: 2 of 2, 31 s; the control (a dead gateway) holds. **The behaviour is old**, but 2109 made the manual's promise unconditional again, and its "What is left" lacks this case.

Promise: P188. The write stays in the kernel until the gateway runs again, and only then gets EIO.
Cause: `Link::watch` asks the manager only after `pause()`, so after a refused or lost connection. A request blocked on a silent socket never sets `has_waited`, and `has_ended` would not wake it.

**Test.** `lab/reproducers/finds/api/a_detached_pod_hangs_while_its_gateway_is_paused.py`, which is expected to fail.
