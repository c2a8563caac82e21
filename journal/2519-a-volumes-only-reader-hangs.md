# 2519: A volume's only reader hangs

**Found by** an independent test of the core, by a model, on real processes.

**How it showed.** Three of six servers lost power, and one was back within 4 s. The reader hung until the others returned (P19, P42).

**Cause.** `has_stale_seat` retires the reader's empty log while the silent two still count as up. The rest is as in 2518.

**Fix.** That of [2518](2518-a-detached-volume-is-unreadable-after-a-reader-has-left.md).

**Test.** `lab/reproducers/finds/slow/a_reader_hangs_when_a_server_restarts_as_two_others_fall_silent.py`.
