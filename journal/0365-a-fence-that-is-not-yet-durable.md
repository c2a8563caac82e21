# 0365. N365: a server reports a fence that is not yet durable

**How it shows.** In a unit test only. A server reports a volume's record in the turn in which it has got it. So `volume detach` can succeed on a fence that a power cut would undo. If servers lose it in that way, and then do not hear the manager,
the old writer could be served again. This is left of L23.

**What was tried.** The revision in a server's cursor waited until the records of volumes were durable. The manager resumed a stream by its position alone, and responded after 10 ms to a server whose revision lagged. The test passed with that, and so did the
end-to-end tests. But `full_disks.py shared 16+4 1024` failed in all of five runs, against one of six without the change. The reason was not found, so the change was left out. A server whose store is stuck would report 100 times a second with it.

**Test.** `a_fence_is_reported_only_when_a_power_cut_would_not_undo_it` is expected to fail.
