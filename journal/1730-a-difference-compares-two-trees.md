# 1730. A difference compares two trees

**The problem.** An incremental back-up needs the blocks that the guest has changed between two snapshots, and not those that the cleaner has moved. The index keeps the commit at which each block was written, for this purpose.

| option | why not |
|---|---|
| Walk the newer tree, and take the extents whose commit is above the older snapshot's | Holes bear no commit, so trims are missed. A rollback brings low numbers back. It costs the whole index, unless each page also bears its highest commit. |
| Compare the two trees' commit numbers | A lying holder can give new data an old number. Every later back-up then lacks that block, long after the liar has gone. |
| Compare the two trees' pointers | It is right, but a flattening would make the next back-up a full one. |
| Read and compare all blocks whose pointers differ | It doubles an export's reads, and a bitmap would read data. |
| **Compare pointers, and read only where they differ and the commit numbers are equal** | Chosen. A false number can only make a difference larger or slower. |

So closes, shared mode, clones and rollbacks need no rule of their own. The cleaner leaves pinned parts alone, so in practice only a flattening causes such reads.

**What is left to a liar.** It can drop a part that both trees point at. The newer snapshot then gives an I/O error where the chain has the block's last contents. Finding that would take a walk of the shared pages.

**Import** checks more than Ceph does: the volume must equal the snapshot at which the difference starts, which the same comparison shows at once. A file is parsed to its end before anything is written.

**`export --live`** names its snapshot after its ephemeral client's key, and the manager deletes that snapshot with the client. That one rule covers success, errors, signals and SIGKILL.

**Measured** once each, in the dev profile, on six servers in memory, at a load of 65 to 100 on 32 cores. The volume has 1 GiB, written in random blocks of 4 KiB.

| whole command | s |
|---|--:|
| a difference of one block | 0.08 |
| of 35 MiB in single blocks, and a trim | 0.9 |
| from an empty volume | 4.9 |
| across a flattening, which is empty: with 4 comparisons in flight, and with 64 | 27, 12 |
| of 100 blocks, in 16 TiB with 51,200 scattered ones | 0.15 |
| `nbdinfo --map` of a bitmap with 16,700 extents | 0.3 |

`rbd merge-diff` of Ceph 16.2 joined two of our files, and the result imported to the right contents. With the reading of copies switched off, the test with a lying holder fails.

**Wrong guesses.** Every export first took 2 s more, since a snapshot's handle never finished its release. And `qemu-img map` asks for one extent at a time, so each of 16,761 extents paid for a whole comparison, 32 s in all. The last answer is now kept, and it takes 1.2 s.
