"""Makes a story and its loads one guest, in a gateway's eyes.

A gateway lets only one process write an exclusive attachment, and knows a guest by the process that has connected.
So the story's process connects for its loads too, and hands them the sockets.
"""

import asyncio
import os
import socket
import subprocess
import threading
from typing import Any

VARIABLE = "STORY_SOCKET"


def start_load(command: list[str], **options: Any) -> subprocess.Popen[bytes]:
    own, loads = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    threading.Thread(target=connect_for_load, args=[own], daemon=True).start()
    with loads:
        environment = os.environ | {VARIABLE: str(loads.fileno())}
        return subprocess.Popen(command, env=environment, pass_fds=[loads.fileno()], **options)


def connect_for_load(load: socket.socket) -> None:
    """Answers each path with a connection to it, or with none, until the load has ended."""
    with load:
        try:
            while path := load.recv(4096):
                with socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as link:
                    socket.send_fds(load, [b"."], [] if link.connect_ex(path) else [link.fileno()])
        except ConnectionError:
            return


async def dial(path: str) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    if VARIABLE not in os.environ:
        return await asyncio.open_unix_connection(path)
    with socket.socket(fileno=os.dup(int(os.environ[VARIABLE]))) as story:
        story.send(os.fsencode(path))
        _, links, _, _ = socket.recv_fds(story, 1, 1)
    if not links:
        raise ConnectionRefusedError(path)
    return await asyncio.open_unix_connection(sock=socket.socket(fileno=links[0]))
