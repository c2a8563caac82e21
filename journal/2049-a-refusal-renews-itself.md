# 2049: A refusal renews itself

**Found** by an independent test, by a model. After a clean restart of its gateway, a sharer that wrote one place and flushed, again and again, got EIO every time.

**Cause.** The first write looked like a second copy. A flush made that refusal stand, and each later refusal stood in its turn.

**Fix.** On a Unix socket, a clean restart no longer causes the first refusal ([2043](2043-errors-after-a-clean-restart.md)).

**Still open** over TCP and after a crash, and since [2040](2040-a-second-copy-with-other-data.md) for any data. It ends when the guest reads the place, retries with no flush between, or first makes 1,024 other writes.
A QEMU with `werror=stop` that is continued again and again sends the same requests. Any bound on the renewals would let one of its copies undo another sharer's write, so there is none.
To answer a copy by the fate of the first would lose a new write in silence ([1641](1641-three-repeated-writes.md)). See also [journal 2441](2441-an-attempt-to-refute-no-cure.md).

**Tests:** `a_sharers_write_fails_for_good_after_a_clean_restart.py`, and the expected failure `sharer_writes_anew.py restart tcp flushed`.
