# 2031: A repeated resize hangs up on a later guest

**Found by** an independent test of the API, by a model.

**How it showed.** The copy of a finished resize with `reconnect` came after a plain resize, and a client lost its disk.

**Cause.** The hang-up is a second change, which got a random key in each copy.

**Fix.** Its key follows from the request's. It costs nothing.

**Test.** The reproducer `a_repeated_resize_hangs_up_on_a_later_guest.py`.
