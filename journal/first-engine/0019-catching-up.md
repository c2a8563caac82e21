# How a server finds what it missed

**Problem.** Every start may be from an old disk, and the cost of catching up must follow the difference and not the
disk. The design says "compare per-extent digests", and leaves open what a digest is and who keeps it.

| digest | why not, or why |
|---|---|
| XOR or sum of a hash of each version, kept up at every commit | a lying writer chooses 1,024 versions in an extent, and linear algebra finds a change that leaves a 256-bit XOR as it was; a rolled-back server would then vote on stale blocks |
| the same under a group key | a lying server gives the key away |
| a lattice hash | sound, but 2 KiB to update at every commit |
| BLAKE3 of the list, made when asked for, kept on disk until the extent changes | chosen: a commit costs one lookup, and the first after a survey one small note |

None of the losers was built; the first two are unsafe and the third is plainly too dear.

**Versions first, pieces later.** A mend only moves committed versions up, and a throttled pull fills in the pieces. One
pass that did both would write each record once and not twice. But a newcomer says nothing to restarting peers until it
has caught up, and at 4+2 a restart needs four of five others: with one member dead, a slow rebuild would have blocked
every restart in the group.

**A liar cannot slow the survey.** Each peer chooses where its page ends, so a liar can fill one with made-up extents.
The survey advances to the m-th furthest reach, and a difference that only f members claim waits for the other pages,
for two ticks at most.

**Decided on paper, where the design was silent.**
- A generation is relearned only from the manager's signed volume record. The model lets peers report a bare number,
  with which a real liar would fence every client out.
- A block takes over the peers' unsettled flag unless m of them are unflagged. "If f+1 are flagged" is too weak: of the
  m answers, only one is sure to come from a correct holder.
- A lost record takes a new term, like a restart, since an acknowledgement may have outlived it. Only the lost blocks
  fall behind; starting the whole group over would make k damaged extents cost k surveys.

**Wrong guess.** We proved start numbers with a MAC where the design has a signature, since "only its owner ever needs to
check it". The peer that records it needs to as well. Torture flipped one byte of a notice; a peer recorded a start
number that its owner could neither believe nor pass, and the two cancelled each other's answers for good, while health
said ok. Notices are signed now, and a member asks its peers at every survey what they have on record of it.
