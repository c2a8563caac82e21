# 0172. T2: the health was `ok` or `degraded` while guests hung

**How it showed.** With two dead sources, a gateway's close could not end, and the health was `degraded`, which is to mean that every volume works. After a late request
to open, a gateway served nothing for good, and the health was `ok`. With every disk at zero bytes, `status` showed 1.4 GiB free.

**Cause.** The health was computed from the servers' reports. A gateway's word that a request hangs was only a note, unless fewer than m members were in sync as well. And a
store's free space was its capacity less what it had *counted*, although its files took more.

**Fix.** To list the servers' states in which a call can hang would miss the next one. So the health now goes by the waiting itself. A volume is `unavailable`, with a reason, when one
of these has lasted for 10 s:

- its gateway, or a program that uses the library, says that a request has not ended;
- its gateway is in touch with the manager, and does not serve it;
- its readers or sharers wait for a close.

A store's free space is at most what its file system has free.

**Tests.** The three named `a_volume_is_unavailable_while_…` in the manager's `tests/status.rs`, and the store's
`a_file_system_without_room_leaves_no_free_space_whatever_the_store_has_counted`. Each fails without the fix.

**Cost.** A gateway that lies can now raise the critical alert and hold up `status --wait-ok`, under its own name. So can a guest whose requests wait 10 s for its volume's own rate limit. The manager
moves and fences nothing for that. A gateway does not say which volume's request hangs, so all of its volumes count. No format changes.

**The library** at first reported nothing. A node whose oldest request has waited for 10 s now sends the report that a gateway would, for as long as that lasts (`crates/client/src/wait_reporter.rs`). `lab/reproducers/library-call-hangs.sh` fails
without that and passes with it. It costs one more thread for each `Runtime`, and up to two small requests a second to the manager from each such node, or fewer in a large fleet. The health stays `unavailable` until the last report has lapsed, which takes 2 to 20 s.

**A silent gateway.** A gateway that was paused or cut off said nothing, so its guests hung while the health was `ok`. No health can be right in every such case. Take two runs in which a gateway is cut off from the manager at the same moment. In one its guests are idle, or its host has lost power. In the other it is cut off from the servers too, and its guests hang. No other node
gets a message from it in either. So the manager now assumes the worse: a gateway's volumes are `unavailable` once its next watch is 10 s late. `lab/reproducers/silent_gateway.py` fails without that and passes with it.

That costs a critical alert for a host that loses power, or only its path to the manager, until it is back or its volumes are detached. `status --wait-ok` asks about the servers, so it shows the gateway in a note and can still say `ok`. `can-stop`, takeovers and moves do not read the health.

**An absent gateway.** At first a gateway did not count if it had closed its link, as when its process exits, or if this manager had never heard from it. Guests that reconnect hang all the same. Now every gateway counts whose watch is 10 s late, counted at the earliest from
5 s after the manager's start, or from its resumption. `silent_gateway.py unheard` and `exits` fail without that and pass with it. The cost is the same alert for a gateway that was stopped on purpose, or has never run, while it has volumes.

**Changed tests.** `successive_losses.py`, and the stories `turns` and `turns_staged` of the check, leave their gateway dead and wait for plain `status` to be `ok` before the next fault. They now wait until it says that all groups are ok, which the old condition implied, so the next fault comes no
later. Two of the manager's tests had a gateway that never watched, and asserted `ok`. It now watches once before that.

**Still open.** The health stays `ok` if a program that uses the library is cut off from the manager. `a_volume_is_unavailable_while_a_program_that_has_it_open_is_cut_off` is expected to fail.
Such a node is attached whether or not its program runs. Take one run in which the program exits while no manager is up, and another in which it is cut off at that moment and its calls hang. The manager gets the same messages in both.
So it could only assume the worse, and raise the critical alert for each attached program that is not running, which is a normal state. Narrowing it needs a stored word from the program that it has closed a volume, and was not tried.
