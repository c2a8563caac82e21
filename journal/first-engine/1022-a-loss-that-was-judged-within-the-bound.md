# 1022. N1022: the simulator judged two faults as one

**How it showed.** Seed 400009242 at 4+2 failed: a block's newest committed version had fewer than m correct holders. The fault was in the check.

**Cause.** That run exceeds the bound on purpose. A liar and four correct servers gave tags, one of those lost its disk, and one member with a slow disk committed the version. The emptied server caught up before that commit was durable.
It was unconfirmed and so still faulty, but the simulator stops counting a server as soon as it lacks nothing.

**Fix** (`lab/sim/src/bound.rs`). Such a server still counts for a version for which it gave a tag in an earlier start. That excuses a loss only in a run that has chosen to exceed the bound, and only while f other servers are faulty.
Within the bound the check is as before. The seed now ends with no violation, and with that block marked as destroyed until it is written.
