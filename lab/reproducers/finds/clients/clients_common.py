"""What the scripts in this folder share."""

import re
import subprocess
import sys

from outcome import playing
from rig import verdict

IS_CONTROL = "control" in sys.argv


def qemu_io(uri, *commands, **options):
    """Starts qemu-io on an attachment's Unix socket, set to reconnect as GUESTS.md says."""
    secret, path = re.match(r"nbd\+unix:///(\w+)\?socket=(.*)", uri).groups()
    image = f"driver=nbd,server.type=unix,server.path={path},export={secret},reconnect-delay=86400"
    words = [word for command in commands for word in ("-c", command)]
    command = ["stdbuf", "-oL", "qemu-io", "--image-opts", image, *words]
    return subprocess.Popen(command, stdout=subprocess.PIPE, text=True, **options)


def judge(main, text):
    """`main` returns whether the promise is broken. Any exception counts as a failure to set the case up."""
    with playing():
        is_bad = main()
    if is_bad:
        print("DEFECT:", text, flush=True)
        sys.exit(1)
    verdict(False, text)
