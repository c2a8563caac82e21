# 0100. The bugs at 70b0f0b

At `70b0f0b` every test passed, and so did 460,000 fresh seeds, torture and the audit. Reviews whose aim was a failing test then found 70 bugs. Aimed schedules found nearly
all of them, and random runs almost none. The checks had also been loosened in 16 places, called W1 to W16 ([0270](0270-a-check-that-excuses-nothing.md)).

**The bound.** A server is faulty while it lies, or from a loss of data until it says that it has caught up. One that is down, cut off, slow, full or newly joining is not faulty. Any client may lie.
[PROMISES.md](../docs/PROMISES.md) has the promises, P1 to P63.

Each bug has an entry of its own, which [the index](README.md) names. The README's [known issues](../README.md#known-issues) say what is left of it today.

| names | kind | entries |
|---|---|---|
| L1 to L27 | lost data and wrong answers | 0101 to 0127 |
| S1 to S10 | crashes and security | 0131 to 0140 |
| H1 to H27 | hangs and errors with a quorum up | 0141 to 0167, and 0250 |
| T1 to T6 | the admin is told something false | 0171 to 0177, and 0260 |
| N300 and up | found in attempts to break those fixes. Many were caused by them | the entry of that number, and 0201 for N333 |

**What was learned.** Fixes that were written at the same time broke each other's arguments, most often those about sources and closes ([0320](0320-a-stand-in-hid-a-dead-write.md), [0340](0340-a-piece-outlived-its-disk.md)).
Three rules that were added only to end a stall each opened a way to a wrong answer, so such a rule needs a hostile reader before it is trusted.
