# 0172. T2: the health was `ok` or `degraded` while guests hung

**How it showed.** With two dead sources, a gateway's close could not end, and the health was `degraded`, which is to mean that every volume works. After a late request
to open, a gateway served nothing for good, and the health was `ok`. With every disk at zero bytes, `status` showed 1.4 GiB free.

**Cause.** The health was computed from the servers' reports. A gateway's word that a request hangs was only a note, unless fewer than m members were in sync as well. And a
store's free space was its capacity less what it had *counted*, although its files took more.

**Fix.** To list the servers' states in which a call can hang would miss the next one. So the health now goes by the waiting itself. A volume is `unavailable`, with a reason, when one
of these has lasted for 10 s:

- its gateway says that a guest's request has not ended;
- its gateway is in touch with the manager, and does not serve it;
- its readers or sharers wait for a close.

A store's free space is at most what its file system has free.

**Tests.** The three named `a_volume_is_unavailable_while_…` in the manager's `tests/status.rs`, and the store's
`a_file_system_without_room_leaves_no_free_space_whatever_the_store_has_counted`. Each fails without the fix.

**Cost.** A gateway that lies can now raise the critical alert and hold up `status --wait-ok`, under its own name. So can a guest whose requests wait 10 s for its volume's own rate limit. The manager
moves and fences nothing for that. A gateway does not say which volume's request hangs, so all of its volumes count. No format changes.

**Not seen by the manager:** the calls of a program that uses the library, which reports no traffic, and the guests of a gateway that is down or cannot reach the manager.
`library-call-hangs.sh` shows the first, and is expected to fail. No cure was tried.
