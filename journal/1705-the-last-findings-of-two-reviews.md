# 1705: The last findings of two reviews

These were left open by 1681, 1682 and 1685.

## A snapshot confirmed the detach of a sharer that it lacked

A further sharer needs no record, so only a new epoch of grants voids a grant that the manager does not know. That costs a shared volume a close, and its remaining sharers must reach the manager.

| when the epoch turns | verdict |
|---|---|
| At each start | Every shared volume of the fleet is closed at each failover. |
| At each attach, or a record for each grant | A thousand readers cost a thousand records. |
| At a term's first detach | The detach of a known reader would close the log, and stop sharers that are cut off from the manager. |
| At a term's first takeover, detach of all, or detach of a node that is not attached | Chosen. A start costs nothing, and the first two mostly fence the log anyway. |

An admin who detaches the known sharers one by one, and never names the unknown one, leaves its grant valid.

## A server claimed half its disk

Whatever the manager does to this liar, it does to a correct server that says the same. A group that outgrows a correct member has no margin, and its writes wait when another member fails.

| option | verdict |
|---|---|
| Write past a server with exactly half | It passes the test, and the liar claims 51%. |
| Write past the f smallest, or those below 7/8 of the others | A 6 TB disk among 8 TB ones would cost a full cluster its margin, with no way out. |
| Write past up to f that have *shrunk* by an eighth, and are that far below all others | Chosen. A server that turns into a liar takes at most an eighth. |

The peak is stored, so that neither restarts nor small steps get round it. A peak above four times every other server is not kept, since the search has a server that claims 2^40 slots and is then cured.
A correct server that shrinks alone is written past too. `status` says so at once, and an admin can accept its size.

Two things remain, and are limits that OPERATING.md states. A server that claims half from its first start is believed. And a liar can keep logs small, since a correct member whose journal is full could not help a close.

## `server_groups` called a joiner in sync too early

The server now reads from its own records that it has joined since a volume's last commit, or does not speak for its log. To send the manager's verdict with each heartbeat would also cover a server that was
merely away, but costs a walk of its volumes for each, and is stale while no manager runs.

`dead_sources.py hasty` waited for `in_sync` with its gateway paused, which a truthful metric never shows. It now lets the gateway run after 15 s without it. It showed the defect before the fix, and in none of three runs after.

## By reading only

| finding | outcome |
|---|---|
| `ok` while an idle log has no quorum | A bug. It is now `degraded`. One missing member is not, since the next fault is survived. |
| `ok` while the steward cannot reach the servers | A bug. A proposal or a check that has waited for 10 s now shows. Nothing probes the servers while nothing is asked of them. |
| Nothing tells of a clock that is behind | The same reason names it. The term is not raised to what servers say: a promise is unsigned, and ids rest on the clock too. |
| A blank member counts in a check | No bug. A quorum shares f+1 members with those that stored a proposal, and a blank one is among the f faulty. To refuse it gains nothing within the bound, and beyond the bound it would stop for good an idle volume whose data is intact. SAFETY.md has the limit. |

## Scrubs

An order now forgets just the findings with which a status has shown the last scrub as over. It does not know who looked, so another admin's `status` counts too.
