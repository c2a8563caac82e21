# A write was stored without its note

The gateway notes a [write in doubt](3040-a-write-in-doubt-shuts-its-client-out.md) in a file before it stores any of it.
If that failed, it refused the entry that had asked. But it remembered the doubt, and took that to mean that the file
had the note. A large write asks once for each entry, side by side, so the others passed.

An independent test, by a model, made the file immutable under a running gateway. Of a write of 8 MiB, 63 entries were
stored. The client was shut out only in memory. After a clean restart it sent the write again, over another sharer's.

The line's space is taken when a client connects, so it needs a failing disk, or a full one whose file system copies
on writing. The gateway now remembers which notes it has written, and stores nothing without one.
