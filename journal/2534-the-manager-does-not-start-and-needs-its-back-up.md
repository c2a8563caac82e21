# 2534: The manager does not start, and needs its back-up

**Found by** an independent test of the store, by a model, on real processes.

**How it showed.** One bit of byte 16 of `manager.redb` was flipped. The manager did not start, and spoilt the sound copy of that header.

**Cause.** The bad header reaches the copy before redb reports it, so `restore_header` puts the bad one back.

**Open.** The cause was read in the code, and no fix has been tried.

**Test.** `lab/reproducers/finds/operator/one_flipped_bit_in_the_managers_header_destroys_its_copy.py`, which is expected to fail.
