# 3060: A difference carries its checksum and its origin

**Problem.** An independent test, by a model, changed one byte of a back-up, and `import-diff` restored it with exit status 0. It also applied one volume's difference to another's restore, since both had a snapshot `monday`. Ceph's format has no checksum, and knows snapshots only by name. And `rbd merge-diff` must go on taking our files.

## Where to put them

| option | outcome |
|---|---|
| A record of an unknown kind | Only version 2 lets a reader skip one, and `rbd merge-diff` reads only version 1. |
| A second `f` record, or a name with a suffix | `rbd import-diff` would look for a snapshot of that name. |
| A file beside the difference | It does not go through a pipe. |
| **A trailer after the end record** | Chosen. `rbd merge-diff` 16.2.15 took it from a file and from a pipe. It drops the trailer, so a joined file is unchecked. |

A file that is cut exactly before its trailer passes for one of Ceph's. Its data is whole, and the import says that it has checked nothing. A test changes, drops and adds every byte of a small stream, with every value, and all are refused.

## How a volume knows where its snapshot came from

| option | outcome |
|---|---|
| A digest of the whole older snapshot in each file | Exact, and needs no state. But each export would read the whole volume, against P156. |
| A digest of the old contents of the changed blocks, or of a sample | Two clones of one image pass for each other if they differ elsewhere. |
| A field in the volume's signed record | It would outlast a restore, but changes what every server stores. |
| **An identity for each snapshot, which a copy inherits, in the manager's database** | Chosen. It is what ZFS does. A restored manager may have forgotten it, and then refuses, which `--same-start` overrides. |

Identities alone broke a documented way to begin a chain: import a raw image, and take the snapshot by hand. That snapshot looks just like another volume's own `monday`, which must be refused.
But a raw export reads the whole snapshot anyway. So it leaves a digest of the contents with the manager, later differences carry that, and the importer reads its own snapshot once to compare. The digest leaves out blocks of zeros, so sizes and holes do not matter.

A snapshot that a file without a trailer has made is noted as of unknown origin, and the next difference is taken on its name. Otherwise every chain that Ceph has joined would need the flag.

## A pipe

Its trailer comes after its data. Saving every pipe to a local file would need terabytes on the admin's machine. So a pipe is applied, and rolled back to [the import's mark](3061-an-import-marks-its-volume-with-a-snapshot.md) if it proves wrong.
That fails for the size: a volume cannot shrink, and one damaged byte could grow it to petabytes for good. Only a pipe that would grow its volume is therefore saved and checked first.

**Cost.** A file is now read twice, where the check used to seek past the data.

## Ceph's format 2

`volume import` took a file of `rbd export --export-format 2` for a raw disk. Such a file has a difference for each snapshot and one for the present disk, and the import now applies them in turn. Snapshots may have been larger than the disk is, so changes beyond the volume's end are dropped, and each difference trims what lies beyond its size.

**A wrong guess.** We took the format's description at its word, by which a reader can skip any record by its length. Ceph 16.2.15 declares eight bytes for the record that says whether a snapshot is protected, and writes one. The reader would have failed on every real file with a snapshot. The test's file was therefore written by a real Ceph cluster.

**Tests.** `a_damaged_or_foreign_difference_leaves_the_volume_as_it_was_from_a_file_or_a_pipe`, `a_chain_may_begin_with_a_raw_image_and_go_back_to_its_source`, `ceph_joins_our_differences_and_the_chain_goes_on` and `the_disk_in_an_export_of_cephs_format_2_is_imported`.
