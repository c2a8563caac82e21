# 4160: A new standby hid an old leader from all new nodes

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Three managers on etcd were upgraded one at a time, the standbys first. While one of release 0.3.0 led, no program of the next release reached it. `status` hung, every server that restarted counted as down, and guests' writes stopped.

**The cause.** The client keeps one format, that of the last manager to answer. The old leader refuses a request in format 12 as `NotLeader`, and expects to be asked again in format 11. But the client went on to the next address, where the new standby's answer set the format back to 12.

**The fix.** A manager whose refusal has lowered the format is asked again at once, before any other address. Release 0.3.0 needs no change.
The tester proposed a format for each address. That is more state, which every clone of a client would have to share, and the leader's turn would still come only after a pause and a round of the standbys.

**The cost.** A new program's first call to an old leader takes two handshakes, as it did before.

**The tests.** `a_leader_of_the_last_release_is_found_beside_standbys_of_this_one`, and `neighbouring_releases.py` with `standbys`, which runs the real 0.3.0. Until now that script had one manager.
