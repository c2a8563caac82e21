# 1112. N1112: at 8+4, three liars that confirm restarts in turn hide three commits

It is what was left of [N1010](1010-two-liars-that-confirm-in-turn.md).

**How it showed.** In N1010's story, with servers 0 to 2 as those that have committed the dead write B. During each of four recoveries from an old disk, each of the three lies in turn while the other two are cut off. All are then correct again.
A close does not hear server 3, and 4 and 5 hide B. The holder reads the old value, and two later liars finish B. Seven servers lie in all, and at most two are faulty at any moment.

**Cause.** The closer allows for at most f doubtful servers. So B has eight pieces: three at members that have committed it and do not list it, one unheard, two hidden and two at later liars.

## The fix

1. A member lists every version that it has committed and m+f members have not reached, and finds those after the fence ([N1110's survey](1110-a-half-committed-write-outlasts-two-moves.md#the-fix)). That is the third cure below, with the wait that it lacked.
2. A source makes no survey. With only the first rule, the story still gave the wrong answer if the three former liars had been replaced. So the closer counts every source that it hears and that is not dormant as doubtful, and no longer at most f.

**Tests.** `nor_do_three_commits_that_were_hidden_in_turn` was expected to fail, and passes. `nor_if_those_three_liars_have_become_sources` plays the second rule, whose mutant is `only_f_sources_hide_a_commit`.

**Cost.** That of the survey, and [N1271](1270-what-surveys-cost.md#n1271-three-sources-and-one-liar-at-84).

## Three earlier cures

None was kept. Each ran against all of the simulator's stories and attacks, and against 1,550 seeds: 0 to 999 and 3600200000 to 3600200499 at 8+4, and 0 to 49 at 16+4. Under each, the only seed that failed was that of
[N1130](1130-a-lost-block-keeps-members-doubtful.md), which fails without them too. Each also ran against a *slow* form of the story, in which the three former liars get no listings from their peers until the holder has read.

| cure | the story | its slow form | a close after a power cut | other stories that it broke |
|---|---|---|---|---|
| 1. Count every doubtful server | cured | cured | waits | two |
| 2. The same, and doubt after a single restart | cured | cured | waits | the same two |
| 3. List lone commits | cured | the block changes | does not wait | none |

**1.** `doubtful` in `client/list.rs` lost its cap of f. After a power cut all members are doubtful, so no volume was opened until they had compared their disks, though no server was faulty.
`a_close_at_8_4_after_a_power_cut_waits_for_no_comparison` shows that, with a comparison that is held up. The two stories are `a_version_that_is_adopted_after_two_moves_does_not_escape_a_close` and
`control_without_the_lie`, in `late_adoption::`. In each a call never ended. By reading, two liars that invent starts of their own would also make everybody doubtful.

**2.** By reading, more hidden commits need fewer than f restarts, so the first cure is not whole. Here a member was doubtful if it had missed a single start. Against invented starts, the closer could treat any members as unheard, up to f in all.
It stalled in the same three stories.

**3.** Where f is 2, a member remembered each block in which a resync had found its commit to be lone, and added those blocks to its list. The closer then rewrote them. That changes no format, and makes no list wait. But a former liar
lists as soon as it knows the volume's fence, which may be before that resync. So the cure only shortens the time in which a close can miss B, and whoever can delay messages gets round it. It is the one to start from, if that is thought worth a rule.

**Why a whole cure of this kind must wait.** A member that has just started cannot tell from its disk whether it has hidden a commit, since a liar may have written that disk. Only a comparison tells it. After a power cut that is true of every member.
