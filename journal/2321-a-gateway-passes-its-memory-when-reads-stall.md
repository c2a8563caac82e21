# 2321: A gateway takes up to twice its `memory_bytes` while reads wait for paused servers

**Found by** an independent test of the core with one writer, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

- **Kind:** other promise. **Promise:** P61. The packaged unit has the gateway killed at twice the default `memory_bytes`.
- **Script:** `a_gateway_passes_its_memory_when_reads_stall.py`.
- **Trigger:** an ordinary fault. At 16+4, five servers pause for 8 s while four guests each have 1,000 reads of 64 KiB in flight. The gateway has `memory_bytes` of 1 GiB, one worker and 256 connections.
- **What is seen:** 1,384 to 1,797 MiB resident, against 450 without the pause; and 2,001 MiB with ten servers paused. With default settings and ten paused it took 1,737 of its 2,048 MiB. With two paused it held.
- **How often:** 5 of 5. Control: 0 of 4.
- **Cause:** a read is charged its own length (`crates/gateway/src/budget.rs:68`), with a factor of 2 to spare (`crates/gateway/src/config.rs:36`). But a read that decodes keeps up to m leaves for each wanted one until it
  ends (`crates/segment/src/read.rs:45-50`), and nothing charges those. This is not entry 2230, which is about frames that wait to be *sent*, at most 1.5 MiB for each slow server.
- **Fix at the root:** take the leaves of hedges and second rounds from a budget of bytes for each worker.

**Test.** `lab/reproducers/finds/core/a_gateway_passes_its_memory_when_reads_stall.py`, which is expected to fail.
