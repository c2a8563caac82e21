# 4482: A disk that hangs again and again raises no alert

**This bug is open.** No fix was tried.

**Found by** an independent test of the operator's tools, by a model. A real ext4 hung for 45 s in every minute. Its server was down in 10 of 24 scrapes and `ok` in between, so it was never replaced, and none of the shipped alerts fired.

**The cause** (only read, and not proved). Each short time as down restarts the 15 minutes of `StoneworkSlowServer`, and each time as up restarts those of the alerts for a server that is down. No metric of a failing disk counts an outage, and a hang is one sample among hundreds in the latency.

**The proposed fix.** Count outages as a sign of a failing disk, and alert on how often a server goes down.

**The test.** `a_disk_that_hangs_again_and_again_raises_no_alert.py`, in `lab/reproducers/finds/open/`.
