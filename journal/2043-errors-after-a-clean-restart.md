# 2043: Errors after a clean restart

**Found** by an independent review of the known bugs, by a model. After an idle gateway's clean restart, a sharer's new write got EIO if it equalled one of its last.

**Cause.** Only a reused cookie or `NBD_CMD_DISC` showed that the client had a reply, and an idle guest sends neither.

**Fix.** `SIOCOUTQ` on a Unix socket is 0 once the peer has read everything. It is also 0 if the peer has closed with bytes unread, but the socket then reports a reset.
A stopping gateway waits until its replies are read, and forgets their entries. A proxy before a Unix socket must be declared with `behind_proxy = true`, as before.

**Not cured.** TCP shows only what a host or a proxy has taken. A crash leaves the entries in place against equal data, as slack for a client that reads a reply and drops it. [2040](2040-a-second-copy-with-other-data.md) has the counts, and [journal 2441](2441-an-attempt-to-refute-no-cure.md) the argument.

**Tests:** `sharer_writes_anew.py restart equal`, and `a_clean_stop_costs_no_error_if_the_client_itself_has_read_its_replies`.
