"""A tunnel that lets plain NBD clients reach a gateway that requires TLS, and so takes them for remote."""

import asyncio
import socket
import ssl
import struct
import subprocess
import threading
from contextlib import suppress
from urllib.parse import urlparse

OPT_STARTTLS, FIXED_NEWSTYLE_NO_ZEROES = 5, 3


def required_tls(directory: str) -> str:
    """Makes a certificate there, and returns the line for a gateway's configuration."""
    certificate = ["-subj", "/CN=gateway", "-keyout", f"{directory}/key.pem", "-out", f"{directory}/certificate.pem"]
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", *certificate], check=True, capture_output=True)
    return f'tls = {{ certificate_file = "{directory}/certificate.pem", key_file = "{directory}/key.pem" }}'


def trusting_context() -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    return context


class Tunnel:
    """Stands before the gateway of an `nbds` URI. Clients use `uri`, whose port is `port`. It passes hang-ups on."""

    def __init__(self, uri: str) -> None:
        self.gateway, listener = urlparse(uri), socket.create_server(("127.0.0.1", 0))
        self.port = listener.getsockname()[1]
        self.uri = f"nbd://127.0.0.1:{self.port}{self.gateway.path}"
        threading.Thread(target=lambda: asyncio.run(self.listen(listener)), daemon=True).start()

    async def listen(self, listener: socket.socket) -> None:
        await (await asyncio.start_server(self.serve, sock=listener)).serve_forever()

    async def serve(self, from_client: asyncio.StreamReader, to_client: asyncio.StreamWriter) -> None:
        with suppress(OSError, EOFError):
            from_gateway, to_gateway = await asyncio.open_connection(self.gateway.hostname, self.gateway.port)
            greeting = await from_gateway.readexactly(18)
            to_gateway.write(struct.pack(">I8sII", FIXED_NEWSTYLE_NO_ZEROES, b"IHAVEOPT", OPT_STARTTLS, 0))
            await from_gateway.readexactly(20)
            await to_gateway.start_tls(trusting_context())
            to_client.write(greeting)
            await from_client.readexactly(4)
            await asyncio.gather(copy(from_client, to_gateway), copy(from_gateway, to_client))
        to_client.close()


async def copy(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
    with suppress(OSError):
        while data := await source.read(1 << 16):
            sink.write(data)
            await sink.drain()
    sink.close()
