# 4472: A write stays on too few servers while the health is `ok`

**This bug is open.** No fix was tried.

**Found by** two independent tests, of clients' recorded requests and of suspected losses, by models. A gateway's link to one server was down for 1 s, in which the guest wrote. The health was `ok` 30 s later, but when two other servers died the guest could not read that write. Even `--wait-ok` passed if each member had missed equally many parts, which is unlikely by chance.

**The cause** (only read, and not proved). A Put ends at n − f receipts, and a member rebuilds only what a commit names, as in [2803](2803-a-pack-beside-dead-servers-leaves-an-old-write-thin.md). `is_uneven` compares only counts of parts.

**The proposed fix.** Let a Put go on after its acknowledgement until all n have signed or a commit names it, and have `--wait-ok` demand commits.

**The test.** `a_write_in_a_short_cut_stays_on_five_servers_while_the_health_is_ok.py` and `wait_ok_passes_though_every_member_lacks_a_write.py`, in `lab/reproducers/finds/open/`.
