# 2844: A powered-off sharer's write landed when a short wait ended

**Found by** an independent test of the clients, by a model, on real processes.

**How it showed.** A TCP sharer's host was powered off while its write waited for the manager. A survivor wrote 8 s later, the manager started, and the dead guest's write undid that (P1, P78).

**Cause.** A write went on until its host had been silent for 16 s. That time is long because [giving a write up](2641-a-killed-sharers-write-outlived-its-wait.md) costs a live client errors.

**Fix.** A write is *suspended* while its host has been silent for 2 s, which costs a live client nothing but time. No more of it begins then, and an entry that is two seconds old is sent no more.
The gateway asks for a TCP keep-alive after a second of silence, and looks twice a second and whenever a write starts.

| option | why not |
|---|---|
| Give the write up after 2 s | Every short cut would cost a guest errors. |
| Probe with the first bytes of the next reply | There are only a few, and a wait may need any number. |
| A round trip to the client before each timestamp | It slows every write, and the host can still die just after it. |

**Cost.** One more system call for each write of a TCP sharer, which was not timed. After a cut, its writes go on up to a second later.

**What remains.** A survivor that writes within 3 s of the death can still lose, and behind a proxy within 20 s. Some such time must remain: a write that was sent just before the death looks like a live host's.
Behind a proxy it is long because the only sign of life costs errors ([2647](2647-a-stall-of-20-s-gives-a-tcp-sharer-eio.md)).

**Tests.** `a_suspended_write_does_not_land_on_a_survivors_when_its_wait_ends`, `a_sharers_write_is_suspended_for_as_long_as_its_host_answers_no_keepalive`, and `lab/reproducers/finds/writes/a_powered_off_sharers_write_lands_when_a_short_wait_ends.py`.
`behind_a_proxy_a_dead_sharers_write_is_halted_before_a_survivor_begins` is expected to fail.
