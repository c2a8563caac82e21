# 1333. N1333: at 4+2, members adopt a write that two former liars have kept through moves

**This is open,** and loses data. `no_member_adopts_a_write_that_two_former_liars_have_kept_through_three_moves` is expected to fail.

**How it showed.** In a story that asked whether [the cure for N1270](1270-what-surveys-cost.md#a-cure-that-was-undone) is sound where f is 1. Servers 0 to 4 hold a dead write B, and 0 and 1 have committed it. Server 0 is away and server 1 lies, while 2, 3 and 4 are replaced.
The two take turns at saying that they are in sync, and the sources are dropped. Server 1 lies to a close, whose holder reads the old value. Both are then correct, and B has two pieces. Later, server 5 tells its peers that it has committed B.
The others adopt B and give up the acknowledged version before it. Its read then waits, although all servers are correct again.

No two servers lie together, and none loses its disk. The story drops the sources by hand. By reading, the real manager asks every member twice, so both liars must answer within one of its rounds, as in [N892](0892-liars-in-turn-during-one-call.md).

**Cause.** Adoption takes three reports and no pieces. It takes four beside three sources, with dormant ones, but that ends when the sources are dropped. Both former liars know that [their handovers are overdue](0971-a-commit-that-a-former-liar-has-hidden.md#the-fix), and send a closer no list.
But their reports still count for adoption. With one such commit, the block keeps its value: `none_does_if_only_one_of_them_has_committed_it`. Other codes were not tried.

**Cures that are left to try.** None has been built.

- A member whose handover is overdue could say so in its listings, which would then not count for adoption. That changes the wire format.
- Adoption could take 3f+1 reports at every code, as it does [where f is 2](1331-four-stranded-commits-are-adopted.md). At 4+2, a member that has missed only a Commit would then wait while two others are down.
