# 0304. N304: servers wait for a recovering manager that has died

It breaks P24 and P43, and loses no data.

**How it showed.** A recovering manager had a server promise to take records from nobody else, and then died. The server kept that promise, across restarts too, until a manager answered again. If it had missed a move or a
fence, it could not learn that from a peer or a client meanwhile.

**Fix.** That promise ends with the link. The server takes a failed call for that, and makes sure that its next is on a new link. The promise of [the last term](0113-every-start-is-a-term.md) stays.

The manager counts what a server has shown only if the server can have taken nothing since. On a new link it has the server show all its records again, and commits that before it responds, unless:

- the recovery is over, and the server shows the proof of a term since then. It got that proof on a link on which it had shown everything, or on which it was told to; and
- all its groups have been [signed anew](0543-two-lost-managers.md). This covers a start on a copy that lacks the note that the server must show its records.

**Tests.** `a_server_takes_records_from_clients_after_a_recovering_manager_has_died`, and for the manager's part `a_server_that_has_not_heard_the_end_of_a_recovery_shows_its_records_again`. Each fails without its part.
The first was expected to fail. Its client now repeats its offer, as a real one does, since the server must first see its call fail. Its assertion is the same.

**Cost.** After a recovery, a new or emptied server takes one more exchange to count. A server with a group of which fewer than m members report shows all its records on each new link. The file `revision` no longer says whether the manager was recovering.

**What is left.** A server that has the proof of a term, and has lost its manager before the last page of its records, takes no record of an earlier term from a peer or a client. `a_server_takes_an_earlier_terms_fence_from_a_client_after_the_manager_has_died`
is expected to fail. The server cannot decide this alone. In one run the manager has the record, and has died. In the other it lacks the record, is only cut off from this server, and counts on the promise. The server has had the same messages in both, and must take
the record in the first and refuse it in the second. The word of f+1 peers that the manager has sent them the record in this term would tell the two apart, if they have it. That was not tried.

A related stall was seen in a story that was not kept. Two members hold a lost move, and the manager has since signed a later record with the lower epoch. If the manager sends that to them, the group gets in sync
with its data. If the manager is away when they come back, no peer hands it to them, and calls wait.

`a_lost_move_is_undone_and_takes_no_write_with_it` now plays the first of these, also with two lost moves whose joiners make up m+f servers with the others. To send the lower epoch is safe because no write can have ended in the higher one.
At most 3f old members serve that epoch. A joiner serves nothing until m peers that have started have recorded its own start, so no joiner can be the first.
