# 4050: A purge by name took the wrong namesake

**Found by** an independent test of back-ups, and of the manager and platforms, by a model.

**How it showed.** A repeated `volume delete web --purge` destroyed an older `web` in the trash after a restore. And after a purge of the older one by its id, the command was "done already" while the newer one kept its data.

**Cause.** `last_deleted` guessed the volume from the last logged request.

**Fix.** That guess is deleted. A name purges only a live volume. If only the trash has it, the purge is refused with the ids, and so is `trash purge NAME`: even a single bearer may be the wrong one. "Done already" needs the deletion of every namesake to be confirmed.

**Cost.** Scripts that purge from the trash by name must give the id.

**Tests.** `a_name_alone_purges_nothing_from_the_trash_and_never_passes_for_done`, and `the_command_tells_namesakes_apart`.
