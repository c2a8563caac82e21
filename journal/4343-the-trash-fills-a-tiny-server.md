# 4343: The trash fills a tiny server, and writes wait once another is down (open)

**Found by** an independent test of the manager's fixes, by a model.

**How it showed.** One server had under half the others' size, and a deleted volume filled it. Another died. A write hung until the trash was purged by hand. 0.3.0 purged at once.

**Cause.** That is a cost of 4044. Quotas need not fit such a server, so no need ever calls on the trash for it, and its fill alone is no proof.

| option | why not |
|---|---|
| Purge for its fill | A liar claims a tiny disk, and has the whole trash purged: 4044 again. |
| Purge if f other members are down as well | That liar only has to wait for a reboot. The manager does not know that any write waits. |
| Purge if an admin has stated its size, and the data passes that | It needs no server's word. But the state does not tell a stated size from a claimed one, so it needs a new row. |

**Done.** The status names the server and says to run `trash purge`, as soon as it is full and before any fault. That is no fix.

**Tests.** `the_trash_gives_way_on_a_tiny_server_that_its_group_needs` is expected to fail. `the_status_advises_a_purge_when_the_trash_fills_a_tiny_server` checks the advice.
