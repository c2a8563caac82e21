# 2534: The manager does not start, and needs its back-up

**Found by** an independent test of the store, by a model, on real processes.

**How it showed.** One bit of byte 16 of `manager.redb` was flipped. The manager did not start, and spoilt the sound copy of that header.

**Cause.** The bad header reaches the copy before redb reports it, so `restore_header` puts the bad one back.

**Fix.** The fields that never change, and that no checksum covers, are compared with the copy before redb sees them.

**Cost.** None.

**Tests.** `no_flipped_bit_in_the_header_loses_a_commit`, and `lab/reproducers/finds/operator/one_flipped_bit_in_the_managers_header_destroys_its_copy.py`.
