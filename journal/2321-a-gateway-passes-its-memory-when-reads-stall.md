# 2321: A gateway took up to twice its `memory_bytes` while reads waited for paused servers

**Found by** an independent test of the core with one writer, by a model.

**How it showed.** At 16+4, five servers paused while four guests each had 1,000 reads of 64 KiB in flight. A gateway with `memory_bytes` of 1 GiB took 1,384 to 1,797 MiB (P61).

**Cause.** A read that decodes keeps up to m leaves for each wanted one until it ends, and nothing charged those. A decoded block also kept its whole row in memory until the guest had taken the reply.

**Fix.** A guest's read takes room in the window of [2320](2320-small-reads-beside-a-reader-take-the-gateway-past-its-memory.md) before it asks other columns. Its first request stays open meanwhile. Each volume has a queue for each group. A decoded block is copied.
A first attempt took room before every read, in one queue for each group. Reads that needed no decoding then waited behind other volumes' stalled ones.

**Cost.** At 16+4 a volume decodes at most 25 reads of 64 KiB at once in each group.

**Tests.** `reads_that_decode_wait_for_room_and_hold_up_no_other`, and `lab/reproducers/finds/core/a_gateway_passes_its_memory_when_reads_stall.py`, in which the gateway now takes 409 MiB.
