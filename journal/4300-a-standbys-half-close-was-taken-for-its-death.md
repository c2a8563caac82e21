# 4300: A standby's half-close was taken for its death

**Found by** an independent test of the gateway's fixes, by a model.

**How it showed.** libnbd sent writes, `NBD_CMD_DISC` and a half-close on a connection that had been opened while its attachment was a standby. None of the writes was done, even long after the takeover. The client got errors, so nothing acknowledged was lost.

**Cause.** The gate of 4220 took a closed sending side for a client that has gone.

**Fix.** A client on this host has gone only when it no longer listens, as for sharers. After the takeover, a goodbye also lifts the gate for the writes that have yet to start, wherever the client is.

**What is left.** From another host or through a proxy, a half-close looks like a death. Such a client's writes still fail if it half-closes before the takeover has ended.

**Cost.** One search of the unread input, when such a connection has hung up.

**Test.** `a_standbys_write_is_done_though_a_goodbye_and_a_half_close_follow_it`. No test has a remote client's goodbye.
