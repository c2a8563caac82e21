# 4055: A clone by id got another volume's data

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `volume clone NAME=ID@SNAP` was slow, and the name passed to a volume with a snapshot of the same name. The command succeeded, with the other's data.

**Cause.** The stamp guards a request's targets, and a clone's only target is its new name.

**Fix.** The manager refuses a clone if a change since its stamp was made to the source's name, and concerned another volume than has it now.

**Not chosen.** With the source as a target, clones of one snapshot that are made side by side would refuse each other.

**Cost.** None.

**Tests.** `a_late_clone_is_not_made_of_the_volume_that_has_got_its_sources_name`.
