# The manager in parts

## The problem

`Manager` had some 30 fields, and its `impl` was reopened in 20 files. Any method could touch any field, so nothing could
be tested without a whole make-believe cluster, and no invariant had a place where it could be kept. The coupling had one
main cause: a change to a record also told servers, woke nodes and marked the volume for review, in the same call.

## The options

| option | verdict |
|---|---|
| free functions that take `&mut Manager` | the same object under another spelling |
| each change is handed the parts that it must notify | `revise_volume` would take five of them, and every caller too |
| a pure planner that returns a list of moves | each move is chosen with the earlier ones of its plan in view, so the planner would need its own copy of the groups, and a second implementation of a move to apply to it |
| **the registry records events, and the manager passes them on** | chosen |

The others were weighed on paper, and only the last was built.

## The choice

`Registry` owns the tables, their indexes and the signing key. Others can read it, and change it only through its methods,
which leave `Event`s. `Liveness`, `Watchers`, `Heartbeats`, `Planner`, `Closing`, `Recovery` and `LongPolls` own what is
not stored. `Manager` checks roles, routes requests and passes events on; `manager.rs` has the table of parts. It is not
called a catalog, because the store has one.

The price is one rule: the manager must pass the events on before another part relies on a change. A debug assertion at
each commit checks that none is left over. And the registry's `impl` is one file of 1,100 lines, since all its methods
keep the same indexes and fences true.

Snapshots and layers belong in `Registry` (tables and fences), in a file of `requests/`, and in a part beside `Closing` for
their long jobs. An HTTP API can call `Manager::apply`, and its roles are more kinds of `Principal`.

## That nothing changed

A temporary probe hashed every output of the manager in its scenario tests: each committed row, response, order to the
steward and timeout. All 93 tests gave the same hash before and after, over 586,268 turns and orders. So did 1,600 seeds of
the simulator at 4+2, of which 400 migrate volumes and 400 change keys.

To keep that true, three things that look like accidents were kept: one counter numbers delta streams and collections and
also salts a recovery's leap; an entry that is edited to its present value is still committed; and ties in placement are
broken by the same hash.

## The audit trail

The log's rate limiter spared five modules by name, so moving a file would have made an admin's lines droppable, and no test
would have noticed. Those lines now have a target of their own, `stonework_manager::audit`, which is one constant that both
crates use. A test has the real manager do each of 15 audited things 2,000 times behind the real limiter, and counts the lines.

## Circles in `control`

Its files import through the crate's root, which hid three circles. `AttachmentId`, `ManagerAddress` and `Revocations` each
moved to a file of their own.
