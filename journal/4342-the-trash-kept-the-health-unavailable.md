# 4342: The trash kept the health `unavailable`

**Found by** an independent test of the manager's fixes, by a model.

**How it showed.** A volume filled a somewhat smaller server, and was deleted. Writes succeeded, but `status --wait-ok` failed.

**Cause.** Since 4044 one server's fill purges nothing until a write asks for the room. The status still counted the trash as data that stops writes.

**Fix.** For the status, a server is full only if it would be so without what a write can have from the trash. A server that its groups write past gets nothing from there (4343), so its trash still counts.

**Cost.** The status goes through the trash for each full server.

**Tests.** `space_that_a_write_would_get_from_the_trash_leaves_the_health_ok`.
