# 2231: No new volume until most servers report

**Found by** a reading of the documents' limits, by a model.

**How it shows.** After any start of the manager, `volume create` is refused for as long as most servers have not reported, even if the others could hold the volume.

**Cause.** A manager cannot tell a restart from a start on an old copy, which would give out an id that is taken.

**Open.** No fix has been tried. It would take ids that do not rest on the manager's state.

**Test.** None is expected to fail. `lab/reproducers/control_plane.py old-copy-reuses-id` demands the refusal, which protects data.
