# 1244. N1244: a commit waited for the same bad page once for each piece

**Fixed.** It cost only time. It came with [N1240's fix](1240-a-passing-read-error.md), and was found in an attempt to break that.

**How it showed.** Three spilled pieces shared a page that could not be read. Their commit made the loop wait for three failed reads, each of which can take seconds on a real disk. A run may have many more.

**The cause.** The first failed read used to remove all pieces of the page. They now stay, and each commit read its own again.

**The fix.** A commit does not read a piece whose last read has failed. A request for the piece already did not.

**Its cost.** A piece that is committed between the end of an error and the next retry is reported and rebuilt, though it could have been read. It is kept until then.

**The test.** `the_commit_of_a_run_waits_for_a_bad_page_only_once` failed without the fix.
