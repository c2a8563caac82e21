# 4492: The status is `ok` with no standby left

**This bug is open.** No fix was tried.

**Found by** an independent test of the operator's tools, by a model. With the only standby stopped and one of three members of etcd dead, `status` said `ok`, with no note. It also suggested `server remove --force` and `volume salvage` for servers that had been away for only 20 s.

**The cause.** It was not traced. The finder saw that nothing lists the managers.

**The proposed fix.** The test asks that `status` notes a lost standby or member of etcd. Nobody has proposed how, nor a fix for the early advice.

**The test.** `status_is_ok_with_no_standby_left.py`, in `lab/reproducers/finds/open/`. No test shows the early advice.
