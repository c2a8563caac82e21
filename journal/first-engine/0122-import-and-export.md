# 0122. L22: a truncated image, half an image, and text at the end of an image

**How it showed,** in `lab/reproducers/import_export_details.py`, which fails without the fixes and passes with them:

| what happened | cause | fix |
|---|---|---|
| A file was truncated during its import, which exited with 0. | The end of the file looked like a final hole. | After the last chunk, the size and the time of the last change must be as they were at the start. |
| During an import, a standby or a reader could be attached, and the standby could write. | Both may join any holder. | They conflict with an ephemeral holder. `--force` ends the import. |
| `volume export NAME /dev/fd/1` ended the image with "exported ...". | The standard output was known by two of its names. | The device and the inode are compared. |

**Cost.** An import fails if its file is touched meanwhile. A reader that was attached before `import --overwrite --force` stays attached, as before.
