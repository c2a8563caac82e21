# 0731. N731: a detached volume's connection kept its memory

**How it showed.** A guest left the reply to a read of 8 MiB unread, and its volume was detached. After 40 s the gateway still had the connection, and so the reply. Each new attachment or reopening has a new account, so one guest could by degrees take the room of many volumes.

**Cause.** A session noticed the end of its attachment only at its next request, and one whose client reads nothing gets to none.

**Fix.** A session that holds memory, and has no request in progress, looks once a second whether its attachment has ended. If so, it hangs up (`crates/gateway/src/session.rs`). An idle connection stays, as before.

**Test.** `lab/reproducers/reserve_used_up.py kept` fails without the fix and passes with it.

**Cost.** A guest loses the replies that did not fit into its socket when its attachment ended. If the volume is reopened, it sends those requests again.
