# 4504: A stale note of parked connections shut a sharer out

**This bug can no longer arise.** That was reasoned, and not played.

**Found by** an independent test of the upgrade to 0.4.0, by a model. A gateway was restarted from 0.4.0 to 0.3.0, and back. Its sharer worked on 0.3.0, and was shut out by the second upgrade, though it was idle.

**The cause** (not proved). The first gateway left a `.parked` file, which 0.3.0 ignored and the third gateway then applied.

**The fix.** Since [4211](4211-going-back-left-sharers-with-the-keeper.md) a gateway parks nothing before the switch to format 12, so no such note can wait through a run of 0.3.0.

**The test.** There is none.
