# 2522: A shared volume hangs for good

**Found by** an independent test of the core, by a model, on real processes.

**How it showed.** Two sharers filled their log with small writes, on disks of 10 ms an operation. No request ended in 600 s (P7, P42).

**Cause.** A close reads each entry by itself, and took about 150 s. The manager began it anew after 120 s.

**Fix.** That limit now counts from the steward's last progress ([2524](2524-volumes-never-open-after-their-gateways-crash.md)).

**Test.** `a_shared_log_whose_close_takes_minutes_is_closed_once`, and `lab/reproducers/finds/slow/a_shared_volume_on_hard_disks_hangs_for_good.py`.
