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

**A gateway hides the fence.** An NBD client that does not reconnect still lost its disk. Now a fenced holder's connections stay open, and its requests wait. When the gateway has opened the volume again, it repeats those that were unanswered (`crates/gateway/src/opening.rs`).
That is safe for these reasons:

- *No takeover is hidden.* The connections go on only if the manager has listed the same attachment as having no holder, and the new grant is exactly two generations after the old one. Taking the grant away moved the generation once, and so did the new opening. Any other holder would have moved it too,
  even a second process with the same key. A start of the manager leaps over generations, so nothing is hidden across one. In every other case, and after 45 s without a word from the manager, the gateway hangs up as before.
- *A write's first copy cannot land late.* It is of the old generation, which the new opening closes like any predecessor's.
- *Its second copy cannot either.* The write is unanswered, and keeps its [claim](0107-a-late-packet-of-a-departed-client.md) throughout. To the rules for departed clients it is a write that has stalled. If its connection is closed meanwhile, it is not repeated.
- *It is not seen twice.* A reader could see the first copy, then another write, and then the second copy. So the gateway notes which writes have shared a byte while both were in hand, and repeats none of those: it hangs up on their connections. A write that comes after a repetition has begun waits for it. A partial
  write is repeated as one, so it changes no other byte of its block.

`fence_is_a_pause.py` fails without this and passes with it. Its variants `overlap`, `takeover`, `unheard` and `twin` assert that nothing is repeated that must not be. With the check of generations taken out, `twin` lost an acknowledged write, and without that of overlaps, `overlap` failed. `a_write_is_repeated_only_if_no_other_can_fall_between_its_two_copies` plays the last rule.
The gateway's `fence_tests` play the rules on sessions, also for a departed client and a write in parts. `a_busy_guest_keeps_its_connections_and_its_data_through_fences` has the steward fence a gateway under load.

It costs each write a pass over its volume's writes in hand, and keeps a merged write's data until it has ended, which caused [N920](0920-merged-writes-were-kept-twice.md). Neither was timed. A gateway that has really lost a volume, and cannot reach the manager, hangs up 45 s later than before, and keeps new clients waiting for that time. It acknowledges nothing meanwhile.

**Still open.** A program that uses the library gets `Fenced`. An NBD client is hung up on if it has overlapping writes in flight, if the steward needs a second attempt, or if the manager restarts meanwhile. One liar can bring the fence about while another server is down: `a_liar_cannot_have_a_holder_fenced_while_another_server_reboots` is expected to fail.

*That fence cannot be avoided* while only the steward may pass a quota. In one run, server 0 is correct, a lying predecessor has used up the volume's budget and reserve there, and server 5 is dead. The write must end, which takes the steward, so the holder asks for it at some time t. In the other,
server 0 lies, to the manager too, by saying just the same, and server 5 comes back after t. Nobody can tell the runs apart until t. We tried asking only if more than f members refuse, or all have answered. The liar's story then passed, but
`one_correct_members_refusal_beside_a_dead_one_must_bring_the_steward`, which plays the first run, waited for ever.

*What is left to try* is to hide the fence in the library too, which has no record of the writes that overlap.
