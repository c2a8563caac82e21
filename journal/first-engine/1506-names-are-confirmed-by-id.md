# 1506. After a restore, names are confirmed by id

**Problem.** [N1221](1221-two-managers-give-one-name.md): a restored manager cannot know that another has given one of its names to a new volume, on servers that it does not hear.

| option | why not |
|---|---|
| Doubt names only after `resume --force`, or if a server was ever removed. | The other manager may have run on wholly new servers, and the restored one then hears all that it knows. |
| Confirm by signing a new naming. | That needs the volume's servers, so a lost volume could never be deleted. It would also put every name in doubt in a cluster that was restored long ago. |
| Doubt names at every start. | It alone would cover a directory that is copied back by hand, and would need an admin after every restart. |
| **Doubt every name at the end of a recovery, in a table of its own.** | Chosen. A database without such rows has no doubts, so the format keeps its number. |

Attach, detach, resize, limits and delete refuse a doubted name, and with them import and export. So does a library client's open. A gateway's open does not: a guest's URI names an attachment, and a running guest
must not wait for an admin. A name that a grant restores after `resume` is doubted too, and one that `rename` gives is not.

**What is left.** A manager that is started on an old copy without `restore`, and that no server can tell of it. `a_name_means_its_last_volume_though_two_copies_share_no_server` plays that, and is still expected to fail.
