# 2397: A detached pod hangs while its gateway is paused

**Found by** an independent test of the fixes of the CSI driver, by a model.

`a_detached_pod_hangs_while_its_gateway_is_paused.py`: 2 of 2, 31 s; the control (a dead gateway) holds. **The behaviour is old**, but 2109 made the manual's promise unconditional again, and its "What is left" lacks this case.

Promise: P188. The write stays in the kernel until the gateway runs again, and only then gets EIO.
Cause: `Link::watch` asks the manager only after `pause()`, so after a refused or lost connection. A request blocked on a silent socket never sets `has_waited`, and `has_ended` would not wake it.

**Fix.** A transfer that a socket has not served for a second counts as waiting too, and is given up once the attachment has ended.
A reader of this fix saw that a stall could then end a renamed claim whose name another volume of the host had got. So another address counts only if the name still means the same volume. That case has no test.

**Cost.** A bridge whose requests wait for room now also asks the manager once a second.

**Test.** `lab/reproducers/finds/api/a_detached_pod_hangs_while_its_gateway_is_paused.py`.
