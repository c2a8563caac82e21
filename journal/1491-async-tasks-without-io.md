# 1491: The second engine's logic is `async`, on a driver that does no I/O

## The problem

The simulator must run the code that ships, so that code may touch no socket, clock or thread. The first engine did this with hand-written state machines. Its close, its slow read and its
repair each became an enum of phases with a dozen fields, and its protocol crate reached 21,000 lines. The second engine has longer sequences still: a commit waits for certificates, reads index
pages, cleans, stores the index, gathers votes and petitions the manager, and any of those may have to be repeated. Its model states all this in 600 lines, as coroutines.

## The options

| option | verdict |
|---|---|
| State machines with `handle_*` and `poll_*` throughout | Every walk of the index would be a stack that is saved by hand. Not built. |
| Tokio, with a simulated runtime for tests | The simulator would run other code for timers and channels than the product, and the data path would get a scheduler that we do not control. Not built. |
| **`async fn` on a single-threaded executor, inside one state machine** | Chosen. |

`task::Driver` is the state machine: time, responses and the manager's verdicts go in, and requests come out. Inside it, `async-executor` runs the tasks in the order in which they were woken, so a seed
fixes a run. None of the options was timed against another.

## What follows from it

- **Retransmission is written once.** A `Round` sends each request until it has a reply, so the append, the fence check, the close and the proposals are 30 to 150 lines each.
- **A deposed holder drops its tasks,** and that cancels everything of its generation. No step has to ask whether it is still wanted.
- **Records travel with requests.** The first request to a server after a change shows the new record, so no round waits for a server to hear from the manager.
- **Batches need no timer.** `Context::quiet` ends when no other task can run, which is the end of a turn's input.
- The price is an allocation for each round and each task, and `RefCell`s that clippy must keep from being held across an `await`.
