# 4167: The status overlooked gateways of another release

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A gateway was forgotten in an upgrade, and its guest had waited for 45 s. The health was `degraded`, which says that every volume works. And `status` said that every node knew format 12 while an idle gateway ran the old release, which the switch then shut out.

**The cause.** Mismatched gateways were left out of the silent ones, to spare them the advice to detach their volumes, and nothing else marked those. The switch asked only about hosts with attachments.

**The fix.** A mismatched gateway's volumes are unavailable, as a silent one's are, and only the words differ. Without `--force`, the switch and its note also wait for any host of the old release that is connected. One that is not may be a program that has ended for good.

**The tests.** `mismatched_releases.py` and `neighbouring_releases.py`.
