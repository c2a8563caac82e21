# 2862: An export to the standard output was not sparse

**Found by** an independent test of the clients, of outside software or of the upgrade, by a model.

**How it showed.** `export - >FILE` was not sparse.

**Cause.** The standard output was always taken for a pipe.

**Fix.** An empty file that is not appended to gets holes, and its length only at the end.

**Test.** `images_come_back_as_they_went_in_and_stay_thin_with_no_gateway`.
