# 1263. N1263: a gateway listed a name twice

**Fixed.** It came with the fix of [N1080](1080-an-attachment-that-cannot-be-judged.md)'s namesake, and did no harm to data.

**How it showed.** On real processes. A gateway that served two volumes called `v`, and had that name in `named_volumes`, answered `NBD_OPT_LIST` with `v` twice.

**Cause.** It listed a name for each attachment.

**Fix.** It lists each name once. That costs nothing.

**Test.** `a_name_that_two_volumes_have_is_listed_once` failed before the fix.
