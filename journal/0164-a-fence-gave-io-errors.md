# 0164. H24: a fence by the steward gave the guest I/O errors

**How it showed.** The steward fenced a gateway that was paused, or whose write lacked quota. The gateway opened the same attachment again at once, but QEMU had already passed ESHUTDOWN on to its guest, in spite of `reconnect-delay`.

**Cause.** The gateway answered requests that ended as fenced with an error. QEMU sends a request again only if it has lost its connection.

**Fix.** The gateway hangs up without a reply, as it does when it stops.

**Tests.** `pause_gives_io_errors.py` and `starved_holder.py`, in `lab/reproducers`, fail without the fix and pass with it. A reader no longer has a holder fenced that has closed its generation, so the first now pauses the gateway amid its
close, and asserts that it was fenced.

**Cost.** A guest that has really lost its volume waits for its `reconnect-delay`, as an idle one did already, and gets no error before that.

**Two writes that split the reserve.** Where earlier holders had used up a volume's budget, its reserve took one request at a time. Two writes that took it at different members waited for each other, until the holder had itself fenced. Now the overdraft of
[S7](0137-hoarders-and-the-servers-budget.md) may come out of the reserve, if the write is a holder's (`crates/protocol/src/member/quota.rs`). So the write with the most tags is admitted everywhere, as long as the reserve has room. That changes only which Prepares are refused: no quorum and no
tag means anything new, and a volume's pending versions have the same bound. `two_requests_of_one_holder_do_not_starve_each_other` fails without it, and the mutant is `no_overdraft_from_reserve`. The cost is that a lying holder can take up to (m+f-1) × 512 KiB more of the reserve,
where it could take as much already by opening the volume again. The story's set-up is now a function, and its numbers and assertions are the same.

**Still open.** An NBD client that does not reconnect loses its disk when its holder is fenced, and a program that uses the library gets `Fenced`. One liar can bring that about while another server is down: `a_liar_cannot_have_a_holder_fenced_while_another_server_reboots` is expected to fail.

*That fence cannot be avoided* while only the steward may pass a quota. In one run, server 0 is correct, a lying predecessor has used up the volume's budget and reserve there, and server 5 is dead. The write must end, which takes the steward, so the holder asks for it at some time t. In the other,
server 0 lies, to the manager too, by saying just the same, and server 5 comes back after t. Nobody can tell the runs apart until t. We tried asking only if more than f members refuse, or all have answered. The liar's story then passed, but
`one_correct_members_refusal_beside_a_dead_one_must_bring_the_steward`, which plays the first run, waited for ever.

*What is left to try* is to hide the fence: the gateway or the library would open the volume again, and repeat the unanswered writes. One of those may have been read and overwritten meanwhile, and would then be seen twice. So all overlapping writes of a holder would have to wait for each other, and the
manager would have to prove that nobody else has held the volume in between. That was not tried.
