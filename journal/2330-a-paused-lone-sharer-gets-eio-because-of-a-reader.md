# 2330: A paused gateway's guest gets EIO because a reader was attached

**Found by** an independent test of shared mode, by a model.

**How it showed.** A volume's only writer had `--mode shared`. Its gateway was paused, and a reader was attached. QEMU was hung up on, sent its write again, and got EIO (P22).

**Cause.** One sharer and a reader made `Mode::Shared`, so the steward's close cleared `last_writer`, and the holder could not repeat its writes.

**Fix.** The mode is `Watched` while a sharer is the only writer and `last_writer` stands. A writer that is told `Shared` has any log closed that still names a last writer, before it writes there.
So nobody else has written while the record names one. A fence by the manager at the attach would have had to outlast its restarts.

**Cost.** One more close, when a second writer comes after a reader. The writers wait for it, and so for a manager. A gateway without this rule must not be that writer, which the new data protocol ensures.

**Tests.** `a_lone_sharer_may_repeat_its_writes_beside_a_reader_but_not_after_a_second_writers`, and `lab/reproducers/finds/sharing/a_paused_lone_sharer_gets_eio_because_of_a_reader.py`.
