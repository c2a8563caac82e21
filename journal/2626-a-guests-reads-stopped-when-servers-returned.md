# 2626: A guest's reads stopped when servers returned while no manager ran

**Found by** an independent test of the fix of [2623](2623-a-writer-that-came-and-went-left-a-volume-unreadable.md), by a model, on real processes. That fix caused it.

**How it showed.** A guest was started beside two paused servers, and so only read. The manager died, the servers went on, and its reads hung (P43).

**Cause.** The writer stopped reading as soon as quorums had answered, and its opening then waited for a manager.

**Fix.** It goes on reading until a manager has answered too, as a sharer that is left alone does.

**Test.** `lab/reproducers/finds/suspects/a_guests_reads_stop_when_servers_return_without_a_manager.py`.
