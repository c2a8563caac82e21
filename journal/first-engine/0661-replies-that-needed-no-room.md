# 0661. N661: replies that needed no room used up a gateway's reserve

**How it showed.** Since the reserve has a limit ([S5](0135-a-gateways-memory.md)), these two stopped another volume's guest:

- 60 guests sent bad requests to the least gateway, and read no reply.
- One guest opened its volume on 850 connections, each behind 1,200 unknown options whose replies it had not read. The gateway had 640 MiB and one worker.

**Cause.** The NBD state machine answers such messages by itself, and did so for all that one read of the socket had brought. The volume was charged only afterwards, whether or not it had room.

**Fix.** It stops after 1 KiB of such replies, and the session then looks for room again. A client that has not opened a volume gets no further option answered while it is owed more than 1 KiB (`crates/gateway/src/session.rs`).

**Tests.** `lab/reproducers/reserve_used_up.py refused` and `owed` fail without the fix and pass with it. In `owed` the gateway took 408 MiB before, and 63 after.

**Cost.** A client that sends many options without waiting gets its replies in smaller writes. That was not timed. If it also shuts down its sending side while it is owed that much, it is taken for gone.
