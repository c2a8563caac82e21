"""A libnbd client sends requests, and then calls `nbd_shutdown`, which sends NBD_CMD_DISC, closes the sending side, and reads the replies.

NBD's specification says of that command: "The server MUST handle all outstanding requests". No node has a fault, so each must succeed (P7).
There are two forms, each tried 20 times: 8 writes, after a second connection has read a sector, as NBD_FLAG_CAN_MULTI_CONN allows; and,
on a lone connection, 100 reads of 1 MiB followed by 8 writes.

`control` waits for the replies before it disconnects. `nbdkit` runs the same client against nbdkit with one thread, which passes.
"""

import contextlib
import os
import subprocess
import sys
import time

from outside_kit import Site, main
from rig import M, Nbd, say


def failures(uri, control):
    import nbd

    def connect():
        handle = nbd.NBD()
        handle.connect_uri(uri)
        handle.pread(512, 0)
        assert handle.can_multi_conn()
        return handle

    found = []
    for form in "beside a second connection", "behind 100 MiB of reads":
        failed = unwritten = unnoticed = 0
        for _ in range(20):
            client, errors, data = connect(), [], os.urandom(4096)
            note = lambda error, errors=errors: errors.append(error.value) or 1
            if "second" in form:
                connect().shutdown()
            else:
                for index in range(100):
                    client.aio_pread(nbd.Buffer(M), index * M, note)
            for index in range(8):
                client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), index * 4096, note)
            while control and client.aio_in_flight():
                client.poll(-1)
            is_clean = False
            with contextlib.suppress(nbd.Error):
                client.shutdown()
                is_clean = True
            is_unwritten = Nbd(uri).read(0, 8 * 4096) != 8 * data
            failed, unwritten, unnoticed = (
                failed + any(errors),
                unwritten + is_unwritten,
                unnoticed + (is_unwritten and is_clean),
            )
        text = f"{form}, requests failed in {failed} of 20 tries and the writes were not done in {unwritten}, though `nbd_shutdown` succeeded in {unnoticed} of those"
        say(text)
        found += [text] * bool(failed or unwritten)
    return "; ".join(found)


def case(control):
    with Site(capacity=[256 * M] * 6) as c:
        if "nbdkit" not in sys.argv:
            return failures(c.volume("a", "128M"), control)
        c.p["nbdkit"] = subprocess.Popen(["nbdkit", "-f", "-t", "1", "-U", f"{c.d}/nbdkit", "memory", "128M"])
        time.sleep(1)
        return failures(f"nbd+unix:///a?socket={c.d}/nbdkit", control)


main(case)
