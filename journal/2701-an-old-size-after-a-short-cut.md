# 2701: An old size after a short cut

**Found by** an independent test of the core, by a model, on real processes.

**How it showed.** After a cut of one second between a gateway and the manager, 6 of 8 resizes succeeded while the next client got the old size. After a cut of over 10 s, every one did.

**Cause.** The wait of [2134](2134-an-old-size-after-a-managers-restart.md) passed over a gateway that seemed down. The manager cannot tell that from one that is cut off, and still serves its clients.

**Fix.** A resize succeeds only once every gateway that has the volume attached has the size, as one with `--reconnect` always did.

| option | why not |
|---|---|
| Wait for 10 s after a gateway has lost its link | Tried. It cured only short cuts. |
| A gateway that is out of touch holds new clients back | Guests could not reconnect without a manager (P43). |
| Such a gateway asks the servers for the size | The log's members may have been replaced since, and a holder takes its records only from the manager. |

**Cost.** While a host that has the volume attached is off, a resize takes effect but ends as unconfirmed, and names the host. It succeeds when it is repeated after the host's return, or after a detach. Limits and flattening still wait for 10 s at most.

**Tests.** `a_client_gets_the_old_size_after_a_short_cut.py` and `a_client_gets_the_old_size_during_a_long_cut.py`, in `lab/reproducers/finds/suspects`, and `a_node_between_two_links_may_be_up`.
