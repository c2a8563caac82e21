# 4201: A pipe that failed was imported as a shorter image

**Found by** an independent test of suspected losses, by a model, on real processes. `gzip -dc cut.gz | stonework volume import web - --overwrite` exited with 0, and the guest got half a LUKS image.

**Cause.** The end of a pipe counted as the end of the image, unless a partition table, ext4 or XFS named a later one. With `--raw`, not even then.

| option | verdict |
|---|---|
| Teach it more formats | LUKS names no length, and nor does a database on a bare disk. |
| Refuse every such pipe at its start, unless it is given a length | It would break `volume export a - \| volume import b - --create --size 20G`, which the manual prints, and which cannot be cut short unnoticed. |
| **Accept the end only if something shows that it is the image's** | Chosen: `--length`, the image's own start, or a volume that is full. `--length unknown` is the old behaviour. |

**Cost.** A script that pipes in a short image without a length now fails, and only after the copy. The import is then [undone](4200-a-failed-overwrite-left-an-empty-volume.md). A pipe that fails after the last partition's end still passes.

**Test.** `a_pipe_is_imported_only_if_something_shows_that_it_is_whole`. Nine older tests and scripts that pipe in short images now state their lengths.
