"""TLS between a gateway and the raw NBD client."""

import ssl
import subprocess

from rig import Nbd

OPT_STARTTLS = 5


def optional_tls(directory: str) -> str:
    """Makes a certificate there, and returns the line for a gateway's configuration."""
    certificate = ["-subj", "/CN=gateway", "-keyout", f"{directory}/key.pem", "-out", f"{directory}/certificate.pem"]
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", *certificate], check=True, capture_output=True)
    return f'tls = {{ certificate_file = "{directory}/certificate.pem", key_file = "{directory}/key.pem", require = false }}'


class TlsNbd(Nbd):
    def _negotiate(self, option: int, data: bytes) -> None:
        if option == self.OPT_GO:
            super()._negotiate(OPT_STARTTLS, b"")
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
            self.s = context.wrap_socket(self.s)
        super()._negotiate(option, data)
