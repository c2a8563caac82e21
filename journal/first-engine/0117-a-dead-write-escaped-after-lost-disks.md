# 0117. L17: a dead write escaped a close after lost disks

**How it showed.** A dead holder's write was committed at one or two members, and other holders of it lost their disks in turn. A close did not find it,
a liar finished it, and the block changed under its new holder.

**Cause, fix and cost** are those of [L3](0103-two-disk-faults-in-turn.md). Those servers no longer say that they are in sync until the write has been finished.

**Tests.** Both of `escaped_close::` fail without the fix. The first replaces `a_half_committed_write_can_escape_a_close_after_a_lost_disk_and_a_move`,
which played the same schedule and passed by expecting the wrong answer.
