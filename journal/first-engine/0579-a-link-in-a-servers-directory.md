# 0579. N579: `join` could be led to give any file to the servers' account

**How it showed.** Root runs `join` with a token for a new key, on a server's own disk. Another server of that machine is compromised, and has the same account. It replaces a subdirectory of the disk with a link
while `join` is handing over its files, and so gets files of the same names in any other directory. Played by hand, that worked with the binaries of `0551526`, and did not with the fix.

**Cause.** The walk resolved each file's whole path again.

**Fix.** It opens each directory without following links, and changes owners relative to that.

**Test.** `a_directory_that_becomes_a_link_leads_no_walk_out_of_its_tree` makes the swap in the middle of the new walk. It cannot be run on the old one, but fails if the new one is made to resolve whole paths again.
It passed when the walk was made to follow links, so its tree now also has a link from the start.

**Cost.** None.
