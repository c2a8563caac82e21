# 2861: An export changed its file's owner and mode

**Found by** an independent test of the clients, of outside software or of the upgrade, by a model.

**How it showed.** `export --overwrite` changed the file's owner and mode.

**Cause.** The exported file is a new one.

**Fix.** It gets the old owner, ACL and mode, or else stays private. A first fix left out the ACL, whose mask then opened the file to its group.

**Test.** `images_come_back_as_they_went_in_and_stay_thin_with_no_gateway`, `an_export_opens_a_file_with_an_acl_to_its_group.py`.
