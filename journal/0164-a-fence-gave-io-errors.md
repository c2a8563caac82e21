# 0164. H24: a fence by the steward gave the guest I/O errors

**How it showed.** The steward fenced a gateway that was paused, or whose write lacked quota. The gateway opened the same attachment again at once, but QEMU had already passed ESHUTDOWN on to its guest, in spite of `reconnect-delay`.

**Cause.** The gateway answered requests that ended as fenced with an error. QEMU sends a request again only if it has lost its connection.

**Fix.** The gateway hangs up without a reply, as it does when it stops.

**Tests.** `pause_gives_io_errors.py` and `starved_holder.py`, in `lab/reproducers`, fail without the fix and pass with it. A reader no longer has a holder fenced that has closed its generation, so the first now pauses the gateway amid its
close, and asserts that it was fenced.

**Cost.** A guest that has really lost its volume waits for its `reconnect-delay`, as an idle one did already, and gets no error before that.

**Still open.** An NBD client that does not reconnect loses its disk, and a program that uses the library gets `Fenced`. The fence itself cannot always be avoided, since a lying predecessor can use up any allowance that a holder has. Repeating
the unanswered writes inside the gateway was considered, and not tried: one of them may have been read and overwritten meanwhile, and would then be seen twice. Two stories show fences that no fault of the holder's calls for, and are expected to fail:
`two_requests_of_one_holder_do_not_starve_each_other` and `a_liar_cannot_have_a_holder_fenced_while_another_server_reboots`.
