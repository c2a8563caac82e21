# 2318: While a full server sheds shards, one dead server stalls overwrites for a minute at a time

**Found by** an independent test of the disks, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

`overwrites_hang_while_a_full_server_sheds_shards.py`

- **Kind:** hang, again and again.
- **Promises:** P7, P35, P27.
- **Trigger:** plain use and one ordinary fault. s0 is full. It has two thirds of the others' disk, so it is not "much smaller". A server is added, as OPERATING advises. While the shards move, s1 dies.
- **Seen:** stalls of 52 s and 60 s in a row. In two longer runs, 4,000 overwrites had not ended after three minutes. The control has no stall. Nor has the same move on equal disks, where no quota can rise (0 of 2).
- **Cause:** `crates/manager/src/quotas.rs:357-374` raises a moving group's quota by its *members'* room, and leaves out the former member. That one counts the raised quota as its own promise (`crates/member/src/member.rs:115`), though it takes no Put there. So `is_overflowing` holds (`crates/store/src/space.rs:158`), and it refuses the Puts (`crates/member/src/pieces.rs:195`) and rebuilds of its *other* groups, within their quotas. The stalls end at the times of the manager's sweep, once a minute. By the code, two such servers would stall a group with no fault at all; we saw only one at a time.
- **Shown:** 3 of 3. Control: 0 of 5.
- **Fix:** a former member should count only the parts that it stores, and so should `Quotas::promised`.

**Test.** `lab/reproducers/finds/disks/overwrites_hang_while_a_full_server_sheds_shards.py`, which is expected to fail.
