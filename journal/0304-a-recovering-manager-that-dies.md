# 0304. N304: servers wait for a recovering manager that has died

This is open. It breaks P24 and P43, and loses no data.

**How it shows.** A recovering manager has a server promise to take records from nobody else, and then dies. The server keeps that promise, across restarts too, until a manager answers again. If it has missed a move or a
fence, it cannot learn that from a peer or a client meanwhile. The same holds for a server that has the proof of a [term](0113-every-start-is-a-term.md), and has lost its manager before the last page of its records.

A related stall was seen in a story that was not kept. Two members hold a lost move, and the manager has since signed a later record with the lower epoch. If the manager sends that to them, the group gets in sync
with its data. If the manager is away when they come back, no peer hands it to them, and calls wait.

**Why it is left.** The server cannot tell a dead manager from one that has just resumed, and counts on what the server has shown. The promise could end with the link, if the manager had every server
show its records again that comes back without the proof of the recovery's term, also after a further restart. That was not tried. A mistake there would let a lost record take effect, which is worse than waiting.

**Test.** `a_server_takes_records_from_clients_after_a_recovering_manager_has_died`, which is expected to fail.
