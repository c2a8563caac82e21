# 2623: A writer that came and went left a detached volume unreadable

**Found by** an independent test that checked recorded requests against every promise, by a model, on real processes. A reading had foreseen it for an export that is killed.

**How it showed.** Two of six servers were dead. A detached volume was attached, read and detached. Nobody had written, and yet nobody could read it again (P19).

**Cause.** The opening gave the volume a log with room. The detach fenced that, and its close needs a quorum.

**Fix.** A writer opens a volume whose log has no room only once quorums of that log and of each group have answered. If they have not after half a second, it reads as a reader does, and its writes wait.
Its detach then fences a shared log without room, which the next reader has opened again. A snapshot is now taken in such a fenced log too, as `export --live` needs.

| other option | why not |
|---|---|
| A holder's log without room | Its end needs a quorum too, or the deposed holder could read old data. |
| Exports as readers | That helps no guest, and an export could no longer keep writers out. |

**Cost.** Such an opening takes one more round trip, to the servers of all the volume's groups. With more than f members of one group down, a volume that is opened takes no write at all, where it took some into its log.

**Tests.** `a_writer_that_comes_and_goes_beside_two_dead_servers_leaves_the_volume_readable`, and `lab/reproducers/finds/suspects/an_attach_and_detach_beside_2f_dead_makes_a_detached_volume_unreadable.py`.
