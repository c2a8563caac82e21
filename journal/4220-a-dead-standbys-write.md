# 4220: A dead standby's write took the disk from the running guest

**Found by** an independent test of clients and connectors, by a model.

**How it showed.** A migration's new QEMU wrote while its gateway could not reach the manager, and was ended. The guest went on at the old host. When the link returned, the dead QEMU's write took the volume over, and replaced a write that the guest had had acknowledged since.

**Cause.** The wish for a takeover was a flag that nothing cleared, and only sharers' writes had a gate. And a request could lie in a socket, or in the manager client's retries, for any time.

**Fix.**

- A connection that opened a standby gates its changes, until its client has been seen after the takeover. The flag is gone: a takeover is wanted while a waiting change passes its gate. The change passes it again once the old log is closed. That also covers a change that waited for a rate limit, or unread, while an admin completed the takeover.
- The manager refuses a standby's first request, and acts on a second one on the same link within 2 s. The gateway looks at its client between the two. No message changes, and a gateway of 0.3.0 repeats by itself.

**Options that lost, on paper.** A refresh before the request leaves a pause of the manager between the two uncovered. A freshness that is kept per attachment, and not per link, lets a stale request vouch for one that waited in a handshake.

**Other waits.** A holder's write that outlives its client is ordered against later connections of its gateway by their claims, and against other hosts by the fence. A sharer's passes its gate right before it is stored. Neither needed a change.

**What is left.** A client can die within the 2 s after the gateway's last look. The volume then moves, but its write is not stored, and no protocol can close that window: the detach of the standby does. A manager of 0.3.0 acts on the first request.

**Cost.** One more round trip to the manager in a takeover, or 0.5 s from a gateway of 0.3.0. A standby's first write is dropped if its client has closed its sending side.

**Tests.** `a_first_write_whose_client_has_gone_takes_nothing_over_and_is_never_stored`, and the standby's case in `decisions/attachments.rs`.
