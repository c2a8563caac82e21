"""A plain NBD client, written from the protocol's specification."""

import asyncio
import itertools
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
DISCONNECT_SECONDS = 5


class Lost(Exception):
    """The connection ended, so a request may or may not have taken effect."""


class Refused(Exception):
    """The server answered with an error number."""


class Ending:
    """Tells `on_end`, once, whether a connection was lost or has disconnected. A subclass has `writer` and `receiver`."""

    on_end, is_leaving = None, False

    async def disconnect(self):
        """For a client that has all its replies. Waits until the server has hung up."""
        if not self.writer.is_closing():
            self.is_leaving = True
            self.writer.write(REQUEST.pack(REQUEST_MAGIC, 0, DISCONNECT, 0, 0, 0))
            await asyncio.wait([self.receiver], timeout=DISCONNECT_SECONDS)

    def note_end(self, cause=None):
        on_end, self.on_end = self.on_end, None
        if on_end:
            has_left = self.is_leaving and isinstance(cause, EOFError) and not self.writer.is_closing()
            # A server that had hung up already answers with a reset.
            has_left = has_left and not self.writer.get_extra_info("socket").getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
            on_end("disconnected" if has_left else "lost")


class Connection(Ending):
    """Several requests may be in flight. None ever times out: a slow answer is still an answer to check."""

    def __init__(self, reader, writer, size):
        self.reader, self.writer, self.size = reader, writer, size
        self.opened, self.cookies = time.monotonic(), itertools.count()
        self.waiting = {}
        self.receiver = asyncio.create_task(self.receive())

    @classmethod
    async def open(cls, uri):
        address = urlparse(uri)
        try:
            reader, writer = await asyncio.wait_for(asyncio.open_connection(address.hostname, address.port), 3)
        except (OSError, asyncio.TimeoutError) as error:
            raise Lost from error
        try:
            # A machine that lost power says so only when it is asked.
            link = writer.get_extra_info("socket")
            link.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            for option, value in (socket.TCP_KEEPIDLE, 1), (socket.TCP_KEEPINTVL, 2), (socket.TCP_KEEPCNT, 120):
                link.setsockopt(socket.IPPROTO_TCP, option, value)
            await reader.readexactly(18)
            name = address.path[1:].encode()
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
        except (OSError, EOFError) as cause:
            self.note_end(cause)
            self.writer.close()
            for answer, _ in self.waiting.values():
                if not answer.done():
                    answer.set_exception(Lost())
        finally:
            self.note_end()

    def close(self):
        self.note_end()
        self.writer.close()
