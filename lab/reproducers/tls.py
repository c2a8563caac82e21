"""TLS between a gateway and the raw NBD client."""

from rig import Cluster, Nbd
from tunnel import OPT_STARTTLS, required_tls, trusting_context


def optional_tls(directory: str) -> str:
    return required_tls(directory).replace(" }", ", require = false }")


def expect_proxies(c: Cluster, settings: str = "sharers_are_fenced = true") -> None:
    """Restarts g0 with TLS in place of `behind_proxy = false`. A `tunnel.Tunnel` leads plain clients to it."""
    c.kill("g0")
    c.edit("g0", lambda text: f"{settings}\n{required_tls(c.d)}\n" + text.replace("behind_proxy = false", ""))
    c.start("g0")


class TlsNbd(Nbd):
    def __init__(self, uri: str, timeout: int = 60, opens: bool = True) -> None:
        super().__init__(uri.replace("nbds:", "nbd:"), timeout=timeout, opens=opens)

    def _negotiate(self, option: int, data: bytes) -> None:
        if option == self.OPT_GO:
            super()._negotiate(OPT_STARTTLS, b"")
            self.s = trusting_context().wrap_socket(self.s)
        super()._negotiate(option, data)
