# 3042: One process writes an exclusive volume

**Found by** an independent test, by a model, on real processes. A second `attach` on a host prints the same URI, and two QEMUs on it both wrote the volume. On a local file, QEMU's own lock stops the second.

| option | outcome |
|---|---|
| Refuse the second `attach` | Scripts repeat it after a lost answer, and the URI is in the domain's XML anyway. |
| Refuse the second connection | That would stop `qemu-img info`, back-ups and an incoming migration. |
| Let the newest writer win | The guest that is started by mistake would take the disk from the one in use. |
| **Refuse other processes' writes while the writer is connected** | Chosen. It costs one uncontended lock for each write, and asks the kernel only when another process writes. |

The rule holds only at an attachment's own socket. A migration within a host now needs `-S`, and fio needs `--thread` for several jobs.
The writer is kept in memory, so after a gateway's restart the first process that writes takes its place. The two still never write at once.

**Test.** `lab/reproducers/finds/writes/two_guests_on_one_host_write_an_exclusive_volume.py`.
