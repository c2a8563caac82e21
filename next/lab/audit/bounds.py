"""Stories in which somebody tries to use up a node's memory or space."""

import socket
import struct
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import faults
import nbd

MIB = 1 << 20
GATEWAY_MEMORY_MIB = 1024
PEAK_MIB, GROWTH_MIB, RESERVED_MIB = 384, 32, 1024


def peak_mib(c, name, kind="VmHWM"):
    status = Path(f"/proc/{c.processes[name].pid}/status").read_text()
    return int(status.split(f"{kind}:")[1].split()[0]) >> 10


def garbage(c):
    """Hundreds of the messages claim to be 4 GiB long.

    Reading whole volumes amid the load has g0 take 200 MiB in one step, garbage or not, and at no fixed time. So every
    node is judged before any such read, and afterwards g0 is judged by its total alone.
    """
    peaks = lambda kind="VmHWM": {name: peak_mib(c, name, kind) for name in ("manager", "g0", "g1", "s2", "s3", "s4")}
    growth = lambda before, kind="VmHWM": {name: peak - before[name] for name, peak in peaks(kind).items()}
    addresses = peaks("VmPeak")
    for reads_all, excused in (False, None), (True, "g0"):
        for rounds, claim in (1, "garbage takes little memory"), (3, "and more of it takes no more"):
            before = peaks()
            for _ in range(rounds):
                faults.garbage(c, reads_all)
            grown = growth(before)
            small = all(mib < GROWTH_MIB for name, mib in grown.items() if name != excused)
            c.expect(small, f"{claim}: {grown} MiB")
    c.expect(max(peaks().values()) < PEAK_MIB, f"every node stays small: {peaks()} MiB")
    # A buffer that is made for a claimed length, and never touched, shows only here.
    reserved = growth(addresses, "VmPeak")
    c.expect(max(reserved.values()) < RESERVED_MIB, f"and reserves no room for what is claimed: {reserved} MiB")


def deaf_guest(address, export, index):
    """Asks for 2 GiB and reads none of it, or begins a write of 32 MiB and never ends it."""
    link = socket.create_connection(address.split(":"), 5)
    link.settimeout(0.05)
    with suppress(OSError):
        link.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", nbd.OPTION_EXPORT_NAME, len(export)) + export.encode())
        request = lambda command, cookie: nbd.REQUEST.pack(nbd.REQUEST_MAGIC, 0, command, cookie, 0, 32 * MIB)
        if index % 2:
            link.sendall(b"".join(request(nbd.READ, cookie) for cookie in range(64)))
        else:
            link.sendall(request(nbd.WRITE, 0) + b"\1" * (31 * MIB))
    return link


def deaf_guests(c):
    with c.phase("a gateway with little memory", "patient"):
        c.stop("g0")
        c.edit(c.config("g0"), "^listen", f"memory_bytes = {GATEWAY_MEMORY_MIB * MIB}\nlisten")
        c.start("g0")
        c.do("volume", "create", "deaf", "--size", "32M", "--code", c.code)
        c.attach("deaf", "g0")
        c.expect(c.qemu_io("g0", "deaf", "write -P 1 0 32M"), "the volume is filled")
        c.settle()
    with ExitStack() as links:
        with c.phase("guests that never read", "steady", 10):
            for index in range(100):
                links.enter_context(deaf_guest(c.addresses["g0"], c.export("g0", "deaf"), index))
        peak = peak_mib(c, "g0")
        c.expect(peak < GATEWAY_MEMORY_MIB, f"asked for 100 GiB, it takes {peak} of its {GATEWAY_MEMORY_MIB} MiB")
    time.sleep(1)
    c.expect(c.qemu_io("g0", "deaf", "read -P 1 0 32M"), "the volume works again once they have gone")


def hoarder(c):
    (c.directory / "keys").mkdir(exist_ok=True)
    with c.phase("a hoarder", "steady"):
        faults.lie_as_client(c, "hoard")
        c.heal()
