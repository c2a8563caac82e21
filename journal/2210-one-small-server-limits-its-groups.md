# 2210: One small server limits its groups

**Found by** the reviews of full disks ([1705](1705-the-last-findings-of-two-reviews.md)), which cured only the case of a server that shrinks.

**How it shows.** New blocks get ENOSPC while all disks but one are half empty. That takes one server that has, or from its first start claims, half the others' size, and no spare server.

**Cause.** A quota must fit every member, and only a server with less than half the others' size is written past.

**It stayed open at first.** The manager hears the same from a liar as from a correct server with that disk. Writing past a correct one uses up its groups' margin: one more dead server then stops all overwrites, as `a_server_that_was_always_smaller_is_believed_even_after_an_absurd_claim` forbids.
Another threshold only moves the liar. A cure needs a size that the server does not choose, such as one that an admin states when it joins. [`server set-size` does that](3420-the-default-code-follows-the-cluster.md).

**Test.** `a_server_that_has_always_claimed_half_a_disk_does_not_halve_the_cluster`, in which the admin states the size.

## Why no default cures it

With no stated size, the manager sees the same reports from a liar as from a correct server with that disk, so one default serves both.

| default | beside the liar | beside the correct server |
|---|---|---|
| Believe it | New blocks get ENOSPC early. | Right. |
| Take the others' size for its size | Right. | Its groups outgrow it unasked, and new data has one fragment fewer than was promised. |
| Have `join` state the size | A machine that lies from its first start also lies to `join`. | Right. |

The first fails without a risk to data, and unequal disks are far more common than that liar, so it stays. It matters only where no spare server can take the shards.
`status` names such a server once it is nearly full, and gives the command that ends the limit.
