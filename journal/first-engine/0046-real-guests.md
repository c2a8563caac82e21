# Real guests: the standby, import and export

**Problem.** In a live migration two QEMUs have the disk open. The new one reads before the old one has finished, and
nothing tells the storage when the guest has moved. An exclusive attachment deposes the old host when it is opened, which is
too early. Only the option chosen was built.

| option | why not, or why |
|---|---|
| attach both as shared for a while | shared writers take whole blocks only, and nobody is ever fenced |
| a hook in the hypervisor runs `attach --force` | it must run in the pause, and plain QEMU has no such hook |
| take over when a client connects, or reads | QEMU does both at its start, so a cancelled migration would kill the guest |
| read as a reader, take over at the first write | chosen: only a running guest writes |

The standby lives in `client::disk`, and changes its grant in place. So connections do not notice, the library has it too,
the gateway hardly changed, and the simulator runs it.

**What a standby has read.** A holder writes back an unsettled block before it answers. A standby cannot, and a dead write
could surface later under the running guest.

| option | why not, or why |
|---|---|
| take over at an unsettled read | any write that the holder has in flight would depose it |
| wait until the block settles | a dead write keeps its flag, so the guest might never get to its first write |
| let it write back in the holder's generation | races with the holder's own write-backs, which only a local lock keeps apart |
| remember such blocks, and settle them before the first write | chosen |

That was not enough, as we saw on paper: a write-back gives way to a version that f+1 members have committed, so the
takeover itself would bring up what the read had missed. The standby now finishes such a version before it answers. What is
left is a dead write whose secret only f members know, surfacing between the read and the takeover. It is in PROTOCOL's
limits, and it is why a failover uses `--force`.

**The manager.** The old holder is detached and not made the standby, so that a stale QEMU cannot take the volume back.
Grants' ids only rise, so the id of the latest open tells a repeated request from that of a deposed process.

**Evidence.** `stonework-lab migrate` made 200 migrations at 4+2 and 40 at 8+4, with a liar and a kill at most takeovers:
835,000 calls, no violation, and the slowest took 0.65 s on a busy machine. Of 40,000 simulated runs with standbys, one
stalled, from an older bug in repair ([0020](0020-bugs-found.md)).

| rule taken out | what notices |
|---|---|
| settling the doubts; surfacing; the wait for the fence | one story each, in `lab/sim/tests/stories/standby.rs`, and none of 3,300 seeds |
| starting reads again under the new grant | nothing: it is a precaution |

**The guest** is Debian's cloud kernel and BusyBox, unpacked and not installed, behind SYSLINUX, which needs no root. Its
ext4 has blocks of 1 KiB, for sub-block writes. It is always emulated: on our machine `/dev/kvm` opens and starts a guest,
and then fails in the boot loader, so no cheap probe can tell. Its first migration found a bug that no test of ours had: the
old QEMU flushes as it quits, and waited for ever to reconnect ([0020](0020-bugs-found.md)). We also guessed that
`werror=stop` could stand in for `reconnect-delay` under an old libvirt. Under QEMU 7.2 the guest stayed paused.

**Import and export** register a key of their own, since an admin's is never given a grant. Cleaning up on a signal would
leave an attachment after SIGKILL, so that key is a *visitor*, which the manager forgets 15 s after it stops watching. An
export attaches exclusively, which keeps a guest from starting in the middle and settles dead writes. We do not parse qcow2:
`qemu-img` does it better, and tenants' images are hostile input.
