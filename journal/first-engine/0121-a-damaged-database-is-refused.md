# 0121. L21: a flipped bit in the manager's database was signed

## How it showed

After a clean stop, one bit of a volume's list of groups flipped in `manager.redb`. The manager started, signed the record
at the next attach, and a written block could not be read.

## The cause

Nothing checked the rows. redb verifies its checksums only in a repair, and etcd keeps none for values. A back-up would have
copied the damage, under a good hash of its own.

## The fix

- Every commit also writes one checksum of all rows, the XOR of their hashes. `State::load` checks it, so one rule covers both
  databases, and a start, a back-up, a restore and a migration. It also finds a row that is missing or old.
- The embedded database is verified when it is opened, so that damage to its structure is found before it is written to.
- After a crash, redb takes a damaged last commit for a torn one, and goes back to the one before without a word. So each
  commit is followed by an empty one.

redb's own two-phase commit was tried for that last point. One flipped bit in the header, bit 0 of byte 9, still undid the last commit.

## The tests

- `lab/reproducers/control_plane.py rotten-database`, which fails with the old binaries.
- `no_row_can_be_changed_lost_or_brought_back_unnoticed`
- `a_flipped_bit_is_refused_or_harmless_and_never_undoes_the_last_commit`
- `a_back_up_does_not_copy_damage`

## The cost

- The database and the back-up have one more row, so the format changes.
- A commit to the embedded database takes two syncs instead of one, and one to etcd has one more operation.
- A start reads the whole file once. The manager keeps each row's key and 16 bytes in memory.
- A damaged database stops the manager until a back-up is restored. Open volumes go on.
