# The client's disks in parts

## The problem

`Disks` had 18 fields, and its `impl` was reopened in five files that imported each other in a circle. Nearly every
method began by looking up a volume and a task, and returned in silence if either was missing, so a broken invariant looked
like a race. A guest's request changed its name six times on the way down, and two neighbouring layers were both "task".

## The options

| option | verdict |
|---|---|
| one object for each volume, owning its requests and their parts | each method would need the thread's protocol client, mailbox, timers and events: the same object, passed as an argument |
| **one part for each stage of a request, with `Disks` as the router** | chosen |

The first was weighed on paper only.

## The choice

A **request** keeps that name from the NBD socket to its reply. It is split into **subrequests**, one for each run, and
those make **calls** on the protocol.

`WriteMerger`, `RateLimitQueues`, `ActiveRequests`, `Scheduler`, `Executor`, `Calls` and `FullDiskRetries` each own one
stage, and `OpenVolume` is a thread's view of an attachment. None of them calls another's methods to move a request on.
That was possible because every chain of calls in the old code ended in its last statement: the executor now returns that
last step as a value, `Next`, and `Disks` carries it out. A share of the window is a `Permit`, which only the scheduler
makes and takes back. Where a lookup cannot fail, it now asserts.

The price is two or three more lookups in a small hash map for each subrequest. It was not measured.

## That nothing changed

The simulator's traces have the same digest before and after: 7,000 seeds at 4+2, of which 1,500 migrate volumes, and 40 at 8+4.
To keep that true, a rate limit's timer still outlasts its volume, and wakes the thread once for nothing.
