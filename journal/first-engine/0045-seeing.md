# Seeing

**Problem.** An operator had `stonework status` and the logs. A fleet needs metrics, alerts and a page; but the data path
spends only microseconds on a request, 600 servers must still start on one machine, and a scraper is one more peer.

## Counting

| option | why, or why not |
|---|---|
| A metrics crate's shared counters | Atomic writes for each request, to lines that all workers share. Not built. |
| The scraper asks the loop | A stuck loop then shows nothing, and a scraper decides when it works. |
| **Plain fields, and a copy posted now and then** | Chosen. A worker posts every 25 ms while it has turns, and a server with each report. |

Latency is the time between two turns that had read the clock anyway, so it leaves out the last turn's own work. A request
that never ends is in no histogram, so the gateway also gives the age of its oldest: that is what the alert reads.

Before and after the counting, alternately; 4 KiB at 4 × 32, six servers, 3 s a run, thousands a second:

| | before | after |
|---|---|---|
| reads | 160, 176, 179 | 174, 173, 177 |
| writes | 35.4, 35.3, 37.0 | 35.6, 34.5, 36.9 |

Idle, a server takes 0.09% of a core, a gateway 0.10% and a manager 0.14%. With 600 servers, which start in 13 s, the
manager takes 1.9%: it answers 600 reports a second. Only there does a scraper ask the loop, since an overview is too dear to
make unasked: at most two a second, 240 KB each.

`prometheus` writes the text, and `hyper` serves it on a thread of its own. The oldest of 32 connections makes way for a
new one, so idlers keep nobody out. The page is plain JavaScript with no library, so there is no build step.

The plots are the gateways' word, since only they see what a guest does. They report on the connection that they already
have, at a pace that the manager sets, to keep a fleet near 500 reports a second.

## Not crying wolf

| cry | why it was false | now |
|---|---|---|
| A deposed gateway was a suspect | Its writes in flight look just like a thief's, and being refused is the design. | A note, for ten minutes. |
| A server whose clock lags made suspects of all its writers | A stamp goes to every member, so a bad one is refused by most. | With fewer than m accusers, a note on the *accuser's* clock. |
| A server that was paused once stayed listed for a day | Slowness is no evidence. | Ten minutes; the alert waits for fifteen. |
| A removed server stayed listed, as a bare key | | Its charges go with it. |

The opposite fault: a server that stalls 3% of its answers was never named, because no call waits for it
([0025](0025-whom-a-read-asks.md)). A client now times one answer from each server at a time, so that one stall counts once.
An answer is late if it takes 100 ms, four times a usual call, and the call has ended without it. Over one in 256, for
5 s, is `slow`. In four runs of 600 servers on an overloaded machine, the stutterer was named and none of the 47 to 95
other members was. It changes nothing about whom a client asks.

## Wrong guesses

- **That the gravest charges should come first.** A test showed one liar burying a true charge under 64 grave inventions.
  Those that several nodes agree on now lead.
- **That an overview a second old would do.** A scrape then denied an outage that a gateway already showed. Each request now
  waits for one that was taken after it came.
- **That a rebuild's progress worked.** On the page it stood at 0% until it was done. We blamed each new comparison for
  resetting it, fixed that, and nothing changed. It counted extents *left*, and under load finished ones kept coming back
  into the queue. It now counts those that are done as well: 62% after 20 s, where the throttle predicts 63%.
- **That a liar is always named at once.** One lied for 75 s unseen: reads ask m+f members, and it was not among them. It was
  named when a repair used it. Asking the others now and then would find it sooner, and costs a decode. Not built.
