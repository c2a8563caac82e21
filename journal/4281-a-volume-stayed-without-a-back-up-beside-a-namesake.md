# 4281: A volume stayed without a back-up beside a namesake

**Who found it.** An independent test of the back-ups' fixes, by a model.

**How it showed.** After `backup delete db=17` the service made none for a whole `every`, and the status was `ok`, if a former `db` had back-ups.

**The cause.** Between two back-ups the service asked only whether the bucket lists the name.

**The fix.** If other volumes have back-ups under the name, each look also asks for the manifest of the volume's newest. We did not list all manifests instead, since that grows with all the back-ups that are kept.

**The cost.** One small request a minute for each scheduled volume that has a namesake, as every restored one has until `delete --former`.

**The test.** `a_volume_whose_back_ups_are_deleted_beside_a_namesakes_gets_a_new_one`.
