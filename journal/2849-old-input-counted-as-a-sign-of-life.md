# 2849: Old input counted as a sign of life

**Found by** an independent test of the fix of [2847](2847-a-dead-sharers-long-write-went-on-behind-a-proxy.md), by a model, on real processes.

**How it showed.** A guest died behind a proxy while its write lay in the socket of a gateway that was paused, or had no room to read. The write undid what a survivor wrote 24 s later (P1, P78).

**Cause.** The 20 s counted from when the gateway read the input.

**Fix.** Over TCP they count from its arrival, which the kernel knows. What a full socket has held back in the proxy still arrives as new.

**Cost.** A live client is hung up on too, if its write has lain unread for 20 s and it has sent nothing since ([2647](2647-a-stall-of-20-s-gives-a-tcp-sharer-eio.md)).

**Tests.** `input_that_is_read_late_is_no_sign_of_life_behind_a_proxy`, and `lab/reproducers/finds/writes/a_dead_sharers_unread_write_counts_as_a_sign_of_life.py`.
