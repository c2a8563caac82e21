# 2030: A refused attach acts when it is repeated

**Found by** an independent test of the API, by a model.

**How it showed.** A forced attach got `not_found` for its host. Its copy came once the tenant had that host, and fenced a running guest.

**Cause.** The refusal came from a look at the host, and only a change spends a key.

**Fix.** The change is sent with that refusal, as a clone's is. So it also counts towards the tenant's rate.

**Test.** The reproducer `a_refused_attach_fences_the_guest_when_it_is_repeated.py`.
