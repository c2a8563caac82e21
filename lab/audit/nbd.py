"""A plain NBD client, written from the protocol's specification."""

import asyncio
import itertools
import os
import socket
import struct
import time
from urllib.parse import urlparse

READ, WRITE, DISCONNECT, FLUSH, TRIM, WRITE_ZEROES = 0, 1, 2, 3, 4, 6
REQUEST = struct.Struct(">IHHQQI")
REPLY = struct.Struct(">IIQ")
REQUEST_MAGIC, REPLY_MAGIC = 0x25609513, 0x67446698
OPTION_EXPORT_NAME = 1
FIXED_NEWSTYLE_NO_ZEROES = 3


class Lost(Exception):
    """The connection ended, so a request may or may not have taken effect."""


class Refused(Exception):
    """The server answered with an error number."""


async def dial_as_new_guest(path):
    """A sharer that loses its connection with a write in doubt is shut out, until its guest has been restarted.

    The recorded clients never send a write again, so each connection may count as a new guest's. The gateway
    knows a guest by the process that has connected, so a child does that, and exits.
    """
    with socket.socket(socket.AF_UNIX) as link:
        link.setblocking(False)
        if not (child := os.fork()):
            try:
                os.chdir(os.path.dirname(path))  # The whole path may be too long for a socket's.
                os._exit(link.connect_ex(os.path.basename(path)))
            finally:
                os._exit(1)
        if os.waitpid(child, 0)[1]:
            raise ConnectionRefusedError(path)
        return await asyncio.open_unix_connection(sock=link.dup())


class Connection:
    """Several requests may be in flight. None ever times out: a slow answer is still an answer to check."""

    def __init__(self, reader, writer, size):
        self.reader, self.writer, self.size = reader, writer, size
        self.opened, self.cookies = time.monotonic(), itertools.count()
        self.waiting = {}
        self.receiver = asyncio.create_task(self.receive())

    @classmethod
    async def open(cls, uri, guests_socket=None):
        """With `guests_socket`, it comes by that Unix socket of the URI's gateway, as a sharer's guest."""
        address = urlparse(uri)
        try:
            dial = dial_as_new_guest(guests_socket) if guests_socket else asyncio.open_connection(address.hostname, address.port)
            reader, writer = await asyncio.wait_for(dial, 3)
        except (OSError, asyncio.TimeoutError) as error:
            raise Lost from error
        try:
            # A machine that lost power says so only when it is asked.
            link = writer.get_extra_info("socket")
            link.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            for option, value in (socket.TCP_KEEPIDLE, 1), (socket.TCP_KEEPINTVL, 2), (socket.TCP_KEEPCNT, 120):
                guests_socket or link.setsockopt(socket.IPPROTO_TCP, option, value)
            await reader.readexactly(18)
            name = address.path[1:].encode() + b"-guest" * bool(guests_socket)
            writer.write(
                struct.pack(">I8sII", FIXED_NEWSTYLE_NO_ZEROES, b"IHAVEOPT", OPTION_EXPORT_NAME, len(name)) + name
            )
            size, _flags = struct.unpack(">QH", await reader.readexactly(10))
        except (OSError, EOFError) as error:
            writer.close()
            raise Lost from error
        return cls(reader, writer, size)

    async def call(self, command, offset, length, data=b""):
        if self.receiver.done():
            raise Lost
        cookie, answer = next(self.cookies), asyncio.get_running_loop().create_future()
        self.waiting[cookie] = answer, length if command == READ else 0
        self.writer.write(REQUEST.pack(REQUEST_MAGIC, 0, command, cookie, offset, length) + data)
        return await answer

    async def receive(self):
        try:
            while True:
                magic, error, cookie = REPLY.unpack(await self.reader.readexactly(REPLY.size))
                assert magic == REPLY_MAGIC
                answer, length = self.waiting[cookie]
                data = b"" if error else await self.reader.readexactly(length)
                del self.waiting[cookie]
                if not answer.done():
                    answer.set_exception(Refused(error)) if error else answer.set_result(data)
        except (OSError, EOFError):
            self.writer.close()
            for answer, _ in self.waiting.values():
                if not answer.done():
                    answer.set_exception(Lost())

    async def disconnect(self):
        """For a client that has all its replies. Waits until the server has hung up."""
        self.writer.write(REQUEST.pack(REQUEST_MAGIC, 0, DISCONNECT, 0, 0, 0))
        await asyncio.wait([self.receiver], timeout=5)

    def close(self):
        self.writer.close()
