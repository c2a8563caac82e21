# 0553. N553: correct servers were accused of inventing a version that only sources held

**How it showed.** In one of the stories of `dead_write_among_moves`, a correct source was accused as `invented`. It had committed a dead write whose other holders had been replaced too. A lagging member can be accused in the same way.

**Cause.** A commit repair accuses its proposer if m members deny the version, since any m members include a correct one of its holders. That is not so once several of those have become sources.

**Fix.** A member makes that accusation only against a member, and only while the group has no sources.

**Test.** `a_member_whose_version_only_sources_hold_is_not_called_an_inventor` failed before the fix.

**Cost.** During a move, the members do not name a liar that invents versions. Readers still do. No format changes.
