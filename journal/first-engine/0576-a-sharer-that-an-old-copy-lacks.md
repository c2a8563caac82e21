# 0576. N576: a sharer that an old copy lacked outlived its detach

**How it showed.** In a test of the manager. A host is attached as a sharer and gets its grant, which moves no fence, while the servers hear nothing. The manager starts on a copy from before. The sharer's grant was then still
at the fence after `volume detach --node` of that very host, and after `volume attach --force` to another (P39). This was left of [L13](0113-every-start-is-a-term.md).

**Cause.** A detach fenced off unknown grants only if it found no attachment of the node, but the copy may have the node as a reader. It spared writers beside any exclusive attachment, though one that has not been opened has
moved no fence. A takeover did nothing about unknown grants.

**Fix.** Every detach, and every takeover by a writer or a standby, moves each fence that has not moved in the term. The writers' fence is spared only for a holder that has its grant, since no other writer can have been
given that generation.

**Test.** All five cases of `no_attachment_that_an_old_copy_has_hides_a_sharer_that_it_lacks` fail without the fix and pass with it.

**Cost.** After each start of the manager, the first detach of a reader from a volume without a holder begins a close. The volume's other readers and its sharers pause, and go on with [spared grants](0157-a-collection-stops-reads.md) if it is slow.
After a restore it also fences a holder that has yet to prove its attachment.
