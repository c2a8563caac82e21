"""What a script can see of the sharers that have a write in doubt, and of those that are shut out."""

from pathlib import Path

from rig import Cluster, Nbd


def has_doubt(c: Cluster, gateway: str = "g0") -> bool:
    """Whether the gateway's crash would shut a client out. It learns within milliseconds that a reply has been read."""
    return any(file.read_text().strip() for file in Path(c.d, gateway).rglob("*.doubts"))


def is_shut_out(c: Cluster, volume: str = "v") -> bool:
    return f"shut out of {volume}," in c.sh("volume", "show", volume, check=False)


def unless_refused(uri: str) -> Nbd | None:
    """A new connection, unless the gateway refuses it for a write in doubt."""
    try:
        return Nbd(uri)
    except ConnectionRefusedError as error:
        if "shut out" not in str(error) and "one that has written" not in str(error):
            raise
        return None
