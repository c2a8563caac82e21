# 1376. N1376: a former liar's false commit

**How it showed.** In [stories against another fix](1375-attempts-on-the-skipped-rewrite.md#a-false-commit), at 4+2. A Commit reaches servers 0 to 2. Server 3 acknowledges it without carrying it out, and the write succeeds. Server 3 then stops lying, does not restart,
and says that it is in sync. Server 2 lies next, and a read misses the acknowledged write. No two servers are faulty together, and none has lost data, so this is within the bound.

**Cause.** Of m acknowledgements, f may be false, and f more servers may lie later. That leaves m − 2f that report the write, and 4f that do not. Those 4f decide a read at 4+2 and 8+4. A read that ends at m reports has the same flaw.

## The write's half

**The fix.** A write, a trim and a close's rewrite succeed only once 4f+1 members have acknowledged the Commit, as well as m. That is five at 4+2 and nine at 8+4, and changes nothing at 8+2 and 16+4. At least 3f+1 of them have committed, and 2f+1 say so
to a later read, which can leave out only 2f. More than f liars in turn during one write still add up, as in [N892](0892-liars-in-turn-during-one-call.md).

**That alone brought a stall.** At 4+2, member 5 is dead, and member 0 has restarted and cannot reach member 1. Every write now needs member 0, which refused member 1's tag, and whose acknowledgement disputed member 1's. Two older stories showed it. Two more rules remove it.

- A member believes the tag of a peer that it has not heard, if f+1 others pass on that very start, and it knows of no later one. A peer passes on a nonce only if it has heard the start named itself, and all such claims date from after the member's own start.
  The old rule guards against a disk that has forgotten a notice. But a giver that has lost data is in sync only once every peer has its notice, so no correct peer then passes on the older start. The member has also learned the later start in rejoining.
  The exception is a giver that had not recovered when the member's disk went back ([N1461](1460-attempts-on-the-false-commit.md)).
- The m acknowledgements must be free of every dispute, as before. Among the 4f+1, "I have not heard from that member" disputes nobody. So an acknowledgement that a lost disk has withdrawn can be the last of the 4f+1, but only if the members that would know
  have restarted too, and cannot reach its giver. By reading, a false acknowledgement of the same write would then do its old harm. No story shows that.

**Tests.** `a_write_is_read_that_a_former_liar_has_falsely_acknowledged` and `a_false_commit_does_not_undo_a_rewrite` were expected to fail, and pass. `false_commits::` has writes and trims at every code. It also has a write end beside f servers that die between its
rounds or forge tags, while another member misses the Prepare, is full or crowded, restarts or is replaced, or a fence comes. The mutants are `writes_end_at_m_commits`, `unheard_peers_hold_up_writes`, `unheard_peers_give_no_tags` and `unheard_peers_are_believed`.

**What it costs.** On full disks, the median rates of writes fell by about a tenth, which is within the spread of [those runs](0799-what-the-fixes-cost.md).

- At 4+2 and 8+4, the second round waits for one more member's sync. At 4+2 that is the fifth of six, as in the first round.
- Beside f faulty servers, a write at 4+2 needs the commit of a member that is full and gave no tag. If a liar forges its tag for that member, the write waits for that member's next cycle of anti-entropy, which is two minutes by default.
  By reading, if that member has no room even for a record, the write waits until it has, or until the faulty server is back or replaced. Both are cases of [H8](0148-a-full-server-and-a-dead-one.md): a server that fell silent one round earlier always had that effect.
- A restarted member that cannot reach a peer may have older claims than that peer's start, or none after a change of epoch. Beside a dead member, writes then wait until it has asked again ([N1460](1460-attempts-on-the-false-commit.md)).
- A write no longer ends if 2f servers die between its rounds.

## The read's half

**This is open. While a write has two rounds, no fix keeps reads going beside 2f dead servers (P19).** Servers 0 to 2 have committed V, whose writer has died. Server 3 tells a reader that it has too, and the read returns V. Server 3 is then correct again, and server 2 reports the
old value to the next reader, as 3, 4 and 5 do. `a_value_stays_that_was_read_on_a_former_liars_word` is expected to fail. A close on full disks may rest on such a read, and the block can then change under its holder: `nor_the_check_that_takes_its_place`.
By reading, a sharer that resumes a write after a fence may also report success on such a read.

**Proof.** Take three runs at 4+2 of any protocol whose writes have two rounds, and whose readers learn only from the servers. For 8+4, read each server as two. A block holds A, and a writer begins to write V.

1. Server 5 misses the write, which is acknowledged by the others. Servers 4 and 5 then die, before any members have compared their disks. A read must end, and return V.
2. The writer's first message reaches only server 4, and the writer dies. So do servers 0 and 1. Nobody lies. A read must end, and cannot return V, of which one fragment exists. So it returns A.
3. Server 3 lies. It keeps nothing, but answers as in run 1. Server 4 gets only the first message, and server 5 nothing. A reader that hears 0 to 3 sees what it saw in run 1, and returns V. Server 3 is then correct, and in
   its state of run 2. Server 2 lies next, as if it had missed the write. A reader that hears 2 to 5 sees what it saw in run 2, and returns A.

Whatever the first reader writes back reaches two servers that the second does not hear, and two that deny it. Server 4's second answer goes only to the writer, so servers 0 to 3 cannot tell run 1 from run 3.

A third round would escape the proof. It could show the members that 4f+1 have committed, and a read of a version without that mark would wait for 4f+1 reports. That costs every write a round and a sync, changes the messages and the records,
and stops more reads of unfinished writes beside 2f dead servers. It was not built.

A read that always waited for 4f+1 reports would be safe too. It would stop beside 2f dead servers, so reads are left as they are. At 8+2 and 16+4, m is more than 4f, and there is no such run.

**What ends the danger.** The members finish V when they next compare their disks, which they do every two minutes by default. `stonework status --wait-ok` has them do so at once (`it_does_after_a_sync_check`). The same goes for a restart of the former liar.
