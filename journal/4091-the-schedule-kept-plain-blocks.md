# 4091: The schedule kept a converted volume's plain blocks

**Who found it.** An independent test of back-ups, by a model.

**How it showed.** After the four steps of a conversion beside a running service, servers that joined got the guest's bytes in the clear.

**The cause.** The service backed the clone up before it was flat. That snapshot inherited the plain blocks, and stayed until the next back-up.

**The fix.** Whenever the manager signs a record of a volume that inherits nothing, it deletes the back-ups' snapshots that still do. Refusing back-ups until then would leave every unflattened clone without any.

**The cost.** The first back-up after a flattening is full, and one that runs at its end fails and is repeated.

**The test.** `a_back_ups_snapshot_keeps_nothing_of_a_flattened_clones_parent`.
