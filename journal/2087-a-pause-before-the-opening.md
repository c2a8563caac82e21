# 2087: A pause that came before the opening

**Found by** a whole run of the tests on a busy machine, in which `late_open.py lost` never caught the request whose response it drops.

**Cause.** The fault was the test's. It waited for the gateway's log to say that it serves the volume, and then paused it, as if amid its close. A trace showed a gateway that had sent only its claim by then.
It woke up to a shared volume, joined that, and had nothing to open. Its guest could write. That happened in 2 of about 210 runs beside load.

**Fix.** The test waits until the request to open has passed its relay too. None of 500 runs then missed the request.

One of those 500 failed earlier, because its gateway did not come up. They ran as 100 jobs, whose ports reach into the kernel's range for outgoing connections, and we take that for the cause. Its log was not kept. CI's 16 jobs stay below that range.
