# 1540. One thread owns a volume

**The problem.** In the first engine any worker of a gateway served any volume, under locks that they shared, and large requests were handed to
the least busy worker. A log wants one owner: its numbers, its buffer and its fence checks are one thread's state. But a client names its volume
only at the end of the negotiation, by which time some worker has its socket.

| question | options | choice |
|---|---|---|
| how a request reaches the owner | pass each request and reply between threads; negotiate on the listener's thread; move the connection once | Move it once. Passing costs two wake-ups for each request. The listener would need a second copy of the session's loop, with TLS. |
| who repeats a write after the steward's close | the session, as before; the holder | The holder, which alone knows whether another writer has had the volume. The gateway's suspension, its limit of 45 s, and the rule about overlapping repetitions are deleted. |
| who waits for room on full disks | the network; the gateway's worker | The worker. The library never waited, and only the worker knows whether the client is still there. Two calls and an event between the layers go. |
| how petitions travel | a link in the event loop; a thread for each; a pool | A pool of up to 32 threads, which grows on demand. The blocking client already finds the leader among several managers, and a key may have 64 links. |
| how the library hears of demands | ask once a minute, as before; a long poll | A long poll, on a thread for each node that has a volume open. A holder that ignores a demand for some seconds has its log closed. |
| timers below a millisecond | a timerfd; `ppoll` on the epoll descriptor | `ppoll`, and only for waits below 4 ms. It has no state, where a timerfd must be set again whenever the next hedge changes. |
| the memory of the volumes | for each volume; for each worker | For each worker: 32 MiB, and its share of half the memory that used to go to requests. The least `memory_bytes` stays as it was. |

**The price.** One volume gets one core for its small requests, and for checking what it reads. Sealing goes to up to eight other threads. A lone
volume also gets only its worker's memory, which is 59 MiB by default. Volumes are given to the worker that has fewest, and never move.

**Measured** on a machine at load 60 to 130, so the rates mean little. Six servers, 4+2, an optimised debug build.

- With 4 KiB requests at depth 64 on one volume, the functions of the client and gateway crates had 1.6% of the gateway's samples for reads, and
  2.3% for writes.
- 400 volumes of 2 MiB, each written once in random blocks by four requests at a time and read back: the gateway peaked at 699 MiB of its default
  2 GiB, with 53 threads. Idle afterwards, it took 20 ms of CPU in 5 s. SIGTERM released them all, so the next start needed no close.
- With one volume, after up to 2 s of random writes, the gateway ended 51 to 93 ms after SIGTERM, and had released the volume.

**Wrong guess.** That the release at SIGTERM took 2 s. The tool that waited for the process also waited for its parent to reap it.
