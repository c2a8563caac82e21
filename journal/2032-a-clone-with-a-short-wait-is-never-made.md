# 2032: A clone with a short wait is never made

**Found by** an independent test of the API, by a model.

**How it showed.** A clone of a running guest's volume with `wait=0` was `unconfirmed` twenty times in a row.

**Cause.** Each copy of the request deleted the pending snapshot, and asked for a new one.

**Fix.** The snapshot's name depends on the request's key, and it is kept while the outcome is `unconfirmed`. A request with another key, or none, still begins anew, since an older snapshot may lack writes that it must have.
The cost is that an abandoned request leaves its snapshot until the next one for that clone.

**Test.** The reproducer `a_clone_with_a_short_wait_is_never_made.py`.
