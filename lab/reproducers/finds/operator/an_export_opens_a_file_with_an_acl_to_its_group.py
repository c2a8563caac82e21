"""`export --overwrite` replaces a file that only its owner and, by an ACL, one other user may open.

The file's group must not gain access. In the control the file has no ACL.
"""

import os
import stat
import struct
import sys

from operator_kit import IS_CONTROL, Site, main, pattern
from rig import M, Nbd

ACL = "system.posix_acl_access"
# As `setfacl -m u:1234:rw` leaves a file of mode 600: the owner, the user, the group, the mask and the others.
ENTRIES = [(1, 6, -1), (2, 6, 1234), (4, 0, -1), (16, 6, -1), (32, 0, -1)]


def play():
    with Site() as c:
        assert not Nbd(c.volume("v", "8M")).write(0, pattern(0, M))
        c.sh("volume", "detach", "v")
        path = f"{c.d}/v.raw"
        os.close(os.open(path, os.O_CREAT, 0o600))
        if not IS_CONTROL:
            try:
                os.setxattr(path, ACL, struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *it) for it in ENTRIES))
            except OSError as error:
                print(f"this file system has no ACLs: {error}")
                sys.exit(77)

        c.sh("volume", "export", "v", path, "--overwrite")
        mode = os.stat(path).st_mode
        if mode & stat.S_IRWXG and ACL not in os.listxattr(path):
            return f"the file's group had no access, and now the image is {stat.filemode(mode)} with no ACL"


main(play)
