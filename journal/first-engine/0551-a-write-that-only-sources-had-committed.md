# 0551. N551: a write that only sources had committed escaped a close

**How it showed.** In stories at 4+2, with one fault at a time. Servers 0 to 4 hold a dead write B. Servers 0 and 1 commit it, are cut off, and are replaced. Server 2 is rolled back, and is soon in sync again.
The sources come back, and server 4 lies. A close hears everybody but server 3, as it may, and nobody lists B. But the two sources, server 3 and the liar can still bring B back.

The stories play the manager by hand. The real one drops the sources once all members are in sync, and makes dead ones dormant, so it must be late, or be held up by a member.

No disk need be lost. It is enough that server 2 is replaced too, and then takes a shard again, for which it forgets its pending versions.

**Cause.** With more than f sources a close hears the sources, but they list only what is pending. If one has committed B, the close counts on B's other correct holders.
[A confirmation](0103-two-disk-faults-in-turn.md) and a sync check finish only what *members* have committed, and cannot wait for a source that is away.

**Fix.** A correct holder may vanish only beside at most f sources that are not dormant. Those, the f servers that go unheard and f liars are fewer than m. A later Commit needs fresh tags, and so m holders again.
- A member confirms no restart while its record has more such sources. A joining member's first start is exempt, since it has lost nothing. If a new epoch brings that many sources, a server that is only partly
  confirmed asks all its peers again, so that all have the record in which the sources have gone.
- The manager makes the other sources dormant when one of more than f takes a shard. The members that stay have just passed a sync check, which is more than dormancy needs.

**Not taken.** A close could list placeholders, which such a server usually has. But a commit of another version of the same rank removes one, and none is kept for an older generation.

**Tests.** `commits_at_sources::`. The first story failed before the fix, and the third fails without its dormant sources. The mutant is `confirms_beside_many_sources`. In the manager,
`a_source_that_takes_a_shard_leaves_the_other_sources_dormant`.

**Changed test.** `dead_sharer::nor_if_the_new_members_restart` waited until two members that had restarted beside two sources were in sync. It now demands that they lack nothing. The attack and its assertion are the same.

**Cost.** A server that restarts beside more than f such sources shows as `unconfirmed` until the move ends or they are dormant. Its peers already confirmed only once they lacked nothing, so that is usually the manager's next step. No format changes.

A source that the admin has removed by force may also make room for a thirteenth. That is [N720](0720-a-holder-that-made-room-for-a-thirteenth-source.md).
