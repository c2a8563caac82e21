# 1200. N1200: a store takes its own mark of damage for a foreign file

**Fixed.** It kept one server from starting, and lost no data. It was found in an attempt to break [N1167's fix](1167-a-torn-frame-erased-the-gap.md), and is older than that.

**How it showed.** On real files, a store lost its journal, so its start made the file `damaged`. It then lost the file that names its format. The next start said that the directory was not Stonework's.
A store without `damaged` starts after that second loss.

**Cause.** `OWN_PREFIXES` lists the names that a directory may have if the format's file is missing. It had neither `damaged` nor `gap`. The second adds next to nothing, since a start that makes it makes the first too, and removes it sooner.

**Test.** `a_damaged_store_starts_without_the_file_that_names_its_format` failed without the fix, and so did `only_the_exact_names_of_its_marks_belong_to_the_store`.

**Fix.** The two names now belong to the store. They match exactly and not as prefixes, since a new store removes the files that it takes for its own.

**Cost.** A directory that holds nothing but somebody else's file named `damaged` or `gap` is taken for a store's, and loses that file.
