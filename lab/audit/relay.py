#!/usr/bin/env python3
"""Passes TCP connections on to one node, and holds back the links that are cut.

Usage: relay.py DIRECTORY NAME LISTEN UPSTREAM

All nodes run on one machine, so an address does not say who is calling. The relay asks the kernel which process owns the
other end of each connection, and finds that process's name in DIRECTORY/pids. What A sends to B is held back for as long
as the file DIRECTORY/cuts/A-B exists. It is delivered afterwards, even if A has died meanwhile, as a slow network would.
While the file DIRECTORY/cuts/A-B.slow exists, each connection carries only 1 MiB a second from A to B.
"""

import os
import socket
import struct
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST = 4, 20, 1
INODE_OFFSET = 84
CHUNK_BYTES = 256 << 10
SLOW_BYTES_PER_SECOND = 1 << 20

# Hosts that are cut off dial thousands of times. If each of those links searched or polled by itself, the relay would
# accept no other host's. So one search notes every socket that it meets, and one link watches each cut for all.
owners, searching, watching = {}, threading.Lock(), {}


def peer_inode(link):
    """The inode of the socket at the other end of a loopback connection. See sock_diag(7)."""
    (peer_host, peer_port), (host, port) = link.getpeername(), link.getsockname()
    request = struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, 0xFFFFFFFF)
    request += struct.pack(">HH16s16s", peer_port, port, socket.inet_aton(peer_host), socket.inet_aton(host))
    request += struct.pack("=III", 0, 0xFFFFFFFF, 0xFFFFFFFF)
    header = struct.pack("=IHHII", 16 + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0)

    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(header + request)
        answer = kernel.recv(4096)

    is_found = struct.unpack_from("=H", answer, 4)[0] == SOCK_DIAG_BY_FAMILY
    return struct.unpack_from("=I", answer, INODE_OFFSET)[0] if is_found else None


def caller(directory, link):
    """The name of the node that has dialled. An admin's command has none, and so is never cut off."""
    target = f"socket:[{peer_inode(link)}]"
    with searching:
        for entry in (directory / "pids").iterdir():
            if target in owners:
                break
            with suppress(OSError):
                for descriptor in os.scandir(f"/proc/{entry.read_text()}/fd"):
                    with suppress(OSError):
                        owners[os.readlink(descriptor.path)] = entry.name
        return owners.get(target, "admin")


def pump(source, sink, cut):
    with suppress(OSError):
        while True:
            data = source.recv(CHUNK_BYTES)
            if os.access(cut, os.F_OK):
                with watching.setdefault(cut, threading.Lock()):
                    while os.access(cut, os.F_OK):
                        time.sleep(0.01)
            if not data:
                break
            sink.sendall(data)
            if os.access(f"{cut}.slow", os.F_OK):
                time.sleep(len(data) / SLOW_BYTES_PER_SECOND)

    with suppress(OSError):
        sink.shutdown(socket.SHUT_WR)


def serve(directory, name, link, upstream):
    with suppress(OSError), link, socket.create_connection(upstream) as node:
        other = caller(directory, link)
        for end in link, node:
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

        answers = threading.Thread(target=pump, args=(node, link, f"{directory}/cuts/{name}-{other}"), daemon=True)
        answers.start()
        pump(link, node, f"{directory}/cuts/{other}-{name}")
        answers.join()


def main():
    directory, name = Path(sys.argv[1]), sys.argv[2]
    listen, upstream = ((host, int(port)) for host, port in (word.split(":") for word in sys.argv[3:]))

    with socket.create_server(listen, backlog=512) as listener:
        while True:
            link, _ = listener.accept()
            threading.Thread(target=serve, args=(directory, name, link, upstream), daemon=True).start()


if __name__ == "__main__":
    main()
