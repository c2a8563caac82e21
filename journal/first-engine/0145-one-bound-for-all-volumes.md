# 0145. H5: an outage of two servers stops a full cluster

**How it showed.** `lab/reproducers/full_disks.py outage`: 40 guests overwrite 2 MiB each while two of six servers are stopped. The
other four spilled those Prepares until they had next to nothing free, and no write went on when the two returned.

**The cause.** Each volume had an allowance for spilled pieces, and nothing bounded their sum.

**The fix.** One bound holds for all volumes (`SpaceBudget::has_room_for_pending`): a writer may hold no more than it leaves free.
A request beyond that is refused as `Crowded`, and waits. The volumes that have spilled pieces are then reported as near their
cap, so the manager has them collected even if their holders lie.

A bound lets writes wait for each other, each holding the room of different members. Four rules work against that:

- A write that more than f members call crowded is sent to no others (the mutant `crowds_every_member`).
- It is retransmitted at random times.
- The last of the room, and an overdraft of 512 KiB, are kept for a write that shows the tags of other members, and for a new
  holder that has its predecessors' versions to retire.
- A holder whose write has some tags, and has waited for 30 s with a quorum up, asks for the steward. A bystander only waits.

**What failed first.** With the bound alone, the bystander went on, but the 40 guests' own writes waited for each other until the
steward had fenced them. So they did with the first rule added: all retransmitted at once, and each member took different ones. The script
now also demands that those writes succeed. Without the overdraft,
`a_volume_whose_gateway_died_amid_overwrites_of_full_disks_is_overwritten_again` failed on its disks of 32 MiB. And seed 499 of the
search showed that the overdraft could take the catalog's space, so a disk below 256 MiB now keeps a margin for it.

**The tests.** `the_unfinished_overwrites_of_many_volumes_do_not_stop_a_full_disk` failed without the fix. It now asks the store what the
member asks before a Prepare. The stories are in `crowded_disks.rs`. The script passed with `dies` and with `lives`. `dies` [later often failed](0684-spare-room-and-many-closes.md), until members lent room.

`no_writers_stop_a_full_store` is a random search: up to 48 volumes on a full disk of 32 to 128 MiB, at every code and block
size, whose writers abandon writes and trims, write past the member, bring long pieces and reopen. It repeats the member's
rules on top of the real store, and does not run the member. Without the bound, 6 of its first 200 seeds stop the store.

**The cost.** The data protocol has a new refusal. A disk below 256 MiB holds up to 1 MiB less. Lying tenants with several volumes can still make the others' overwrites of a
full disk wait, until the manager fences them after `holder_grace_seconds`, and can then begin again. If they crowd no more than f members of a
group, the manager does not fence them, and writes need all the other members. Honest writes that still wait for each other pay with a fence.

**What is left.** Each of those three stalls breaks P35. [Loans](0684-spare-room-and-many-closes.md) have cured the third, and the second unless the liar takes those too. The first two have tests that are expected to fail:
`a_liar_with_eight_volumes_leaves_room_for_a_bystanders_overwrite` on a real store, and `a_member_that_another_tenant_has_crowded_does_not_stop_overwrites_beside_a_dead_one`. The stories' disks only
count pending pieces and keep no overdraft, so they show what a client does once the members refuse, and not how much it takes to get there.

All three come from two facts. A member may never drop a pending version by itself, since it may hold the m-th piece of one that a peer has committed. And a full disk has a fixed room for them.

- *The liar's volumes.* No cure exists for any number of them. Let a member have room for r requests, and let r volumes each send it one Prepare, and then be slow. In one run they are all correct, and each must be admitted, since nothing else
  is in its way. In the other they lie, and never commit. The member has had the same messages, so the room is gone in both, and only a close frees it. Room set aside for each volume would raise the number of volumes that the liar needs from eight to r.
  For a request of 320 KiB and thousands of volumes at a server, that is more than the reserve. It was not built.
- *The f crowded members.* Those members' reports are all that the manager has. In one run the tenant has crowded them, and must be fenced. In the other they lie, and the tenant is correct, and must not be. No cure exists that goes by their word,
  and none of the others has a version to show. The overwrite waits only while another member is down.
- *Writes that wait for each other.* The steps of the loans are shared by all tenants, so a liar can take them all. Correct writes can then still wait for each other.

A member also believes any writer who says that others hold its write. To check those tags would not help, since a liar can get true ones.
