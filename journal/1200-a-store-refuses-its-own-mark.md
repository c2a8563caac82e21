# 1200. N1200: a store takes its own mark of damage for a foreign file

**Open.** It keeps one server from starting, and loses no data. It was found in an attempt to break [N1167's fix](1167-a-torn-frame-erased-the-gap.md), and is older than that.

**How it showed.** On real files, a store lost its journal, so its start made the file `damaged`. It then lost the file that names its format. The next start said that the directory was not Stonework's.
A store without `damaged` starts after that second loss.

**Cause.** `OWN_PREFIXES` lists the names that a directory may have if the format's file is missing. It has neither `damaged` nor `gap`. The second adds next to nothing, since a start that makes it makes the first too, and removes it sooner.

**Test.** `a_damaged_store_starts_without_the_file_that_names_its_format` is expected to fail.

**Not built.** The two names could join that list. They should then match exactly and not as prefixes, since a new store removes the files that it takes for its own.
