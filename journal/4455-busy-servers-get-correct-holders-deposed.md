# 4455: Busy servers get correct holders deposed

**This bug is open.** No fix was tried.

**Found by** an independent test of the limits, by a model. The servers were short of CPU, 60 guests offered more than they could take, and eight snapshots were taken. Four to eight of those eight holders were deposed, and the snapshots took up to 26 s. No guest got an error.

**The cause** (only read, and not proved). A member counts a request's delay from when it has read it from the socket. The queue is in paused links, so the manager sees no delay, and does not stretch its deadlines as in [3661](3661-deadlines-slow-down-under-load.md).

**The proposed fix.** Have members count the time in their paused links as delay.

**The test.** `busy_servers_get_correct_holders_deposed.py`, in `lab/reproducers/finds/open/`.
