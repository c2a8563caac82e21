# 0352. N352: on full disks, nobody collected the garbage that kept a volume's sharers out

**How it showed.** By reading, and then on a store of 320 MiB. A full store refuses a volume's overwrites once its spilled pieces pass an allowance. A holder
then asks for the steward, but a sharer never does. Since [0147](0147-the-steward-on-full-disks.md), the manager pauses sharers on full disks only for garbage that
is near the cap. The store did not report that volume so, because other volumes still had room. The hang that follows was not played on real processes.

**The fix.** A volume is also reported as near its cap when the pieces that its present generation is charged for keep its own writers out.

**The test.** `a_volume_whose_abandoned_writes_keep_its_own_writers_out_is_reported` failed without the fix.

**The cost.** Such a volume's sharers are paused for a close, with the risk that 0147 describes. A holder that leaves so much uncollected at f+1 members is fenced after its grace.
