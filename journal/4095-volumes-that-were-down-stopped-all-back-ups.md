# 4095: A few volumes that were down stopped all back-ups

**Who found it.** An independent test of back-ups, by a model.

**How it showed.** Beside eight volumes without a quorum, a healthy one had no back-up in eleven minutes.

**The cause.** Each of the eight held one of the four places for five minutes, and the queue went by the last success.

**The fix.** A back-up that has waited 2 s for the cluster gives up its place, and asks for one again when it needs the bucket. The queue goes by the last attempt. We did not pass over the volumes that the manager calls unavailable, since it cuts that list short. Nor did we end stalled back-ups, since each would leave a pending snapshot.

**The cost.** Up to 128 further back-ups wait, with their threads. Volumes that have failed before get only half of those, but when more than 128 go down at once, each 128 hold the others up for five minutes, once. Back-ups that stall in mid-copy keep waiting, and count among the 128.

**The test.** `a_back_up_that_waits_for_its_volume_holds_up_no_other`, `only_a_wait_for_the_cluster_costs_the_place`.
