# 2860: A change of key undid the operator's `chgrp`

**Found by** an independent test of the clients, of outside software or of the upgrade, by a model.

**How it showed.** A change of key under a running gateway undid the operator's `chgrp`.

**Cause.** A refused key passed for an empty list of attachments, and the directories went.

**Fix.** Only the manager's list removes them.

**Test.** `an_installed_gateway_has_no_port_lists_nothing_and_gives_each_attachment_its_own_socket`.
