# 0165. H25: sharers hang if the manager dies just after a fence has moved

**How it shows.** One of two sharers is detached, and the manager dies before its steward has closed the new generation. The other sharer's calls wait until a manager is back, although every server is up.
`sharer_without_manager.py` is expected to fail.

**Cause.** A fence ends the grants of all sharers. The new grants must wait for the close, which settles what the detached host left unfinished. Both the closer and the signer of grants are in the manager.

**It is open, and no change was made.** These were considered:

| idea | why it is not enough |
|---|---|
| Sign the new grants with the fence, and have the servers hand them out. | A sharer that used one before the close could see the detached host's write appear, and the close take it back. |
| Let the remaining sharers close the generation. | Two closers in one generation can undo each other's acknowledged writes. So one must be chosen, and if it dies or lies only a manager can choose another. |
| Revoke only the detached host's grant, and close nothing. | Its unfinished write could then appear after `volume detach` has returned. That trades a wait for a wrong answer. |
| Let clients read, during a close, the blocks in which nothing is pending ([0157](0157-a-collection-stops-reads.md)). | With the first idea, this would save most reads, but no write. It has not been tried. |

With several managers the wait ends when another takes the lead, after about 5 s.
