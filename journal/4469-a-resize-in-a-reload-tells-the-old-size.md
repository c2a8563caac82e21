# 4469: A resize in a reload tells the old size

**This bug is open.** No fix was tried.

**Found by** an independent test of the gateway, by a model. `volume resize` to 32 MiB succeeded, and new clients were told 16 MiB for as long as the reload lasted. With `--reconnect`, none of QEMU's requests ended until the reload was over, while `status` said `ok`.

**The cause** (only read, and not proved). The old gateway describes a moved volume by its closed attachment, and the successor hangs up on that size, again and again. The manager counts a watch that leaves an attachment out as a confirmation, and each of the two processes leaves the other's out.

**The proposed fix.** Pass a late connection on before its `NBD_OPT_GO` is answered, and keep the manager's progress for each link.

**The test.** `a_resize_during_a_reload_tells_the_old_size_and_hangs_the_guest.py`, in `lab/reproducers/finds/open/`.
