#!/usr/bin/env python3
"""Two QEMUs share a volume, with no fault, and each writes only its own half of each block.

A QEMU that is told to write whole blocks reads, patches and rewrites them, and so undoes the other's write. Every write
must succeed, and none may be lost.
A discard at the edges of sectors must work, and spare all other bytes. The argument is the size of a block.
"""

from concurrent.futures import ThreadPoolExecutor

from rig import *

BLOCK, BLOCKS = int(sys.argv[1]), 300
LENGTH = BLOCK // 8


def qemu_io(uri: str, *commands: str) -> str:
    words = ["qemu-io", "-f", "raw", "-d", "unmap", uri, *(word for it in commands for word in ("-c", it))]
    return subprocess.run(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout


def write_halves(uri: str, half: int) -> dict[int, bytes]:
    """Returns what each of the places must hold afterwards."""
    offsets = range(half * BLOCK // 2, BLOCKS * BLOCK, BLOCK)
    output = qemu_io(uri, *(f"write -P {half + 1} {offset} {LENGTH}" for offset in offsets))
    written = {int(offset) for offset in re.findall(r"wrote .* at offset (\d+)", output)}
    assert len(written) == BLOCKS, output
    return {offset: bytes([half + 1]) * LENGTH for offset in offsets}


with Cluster(gateways=2, gateway_toml=f"memory_bytes = {512 * M}") as c:
    c.sh("volume", "create", "v", "--size", "32M", "--block-size", BLOCK)
    uris = [c.attach("v", gateway, "--mode", "shared") for gateway in (0, 1)]
    reader, found = Nbd(uris[1]), []
    with ThreadPoolExecutor() as pool:
        first, second = pool.map(write_halves, uris, (0, 1))
    image = reader.read(0, BLOCKS * BLOCK)
    if wrong := sum(image[offset : offset + LENGTH] != data for offset, data in (first | second).items()):
        found.append(f"{wrong} of {2 * BLOCKS} places do not hold what their writers were told")

    discards, expected = [(512, 3 * BLOCK), (5 * BLOCK + 512, 512)], bytearray([7]) * 8 * BLOCK
    output = qemu_io(uris[0], f"write -P 7 0 {8 * BLOCK}", *(f"discard {offset} {length}" for offset, length in discards))
    for offset, length in discards:
        expected[offset : offset + length] = bytes(length)
    if "failed" in output or reader.read(0, 8 * BLOCK) != expected:
        found.append(f"a discard at the edges of sectors has gone wrong: {output}")

    # The second is too large for the gateway's memory, and would be served in parts.
    for command in f"write -z -u 0 {8 * BLOCK + 512}", f"write -P 0 0 {31 * M + 512}":
        output = qemu_io(uris[0], f"write -P 7 0 {8 * BLOCK}", command)
        if reader.read(0, 8 * BLOCK) != bytes([7 if "failed" in output else 0]) * 8 * BLOCK:
            found.append(f"a write that ends amid a block has gone wrong: {output}")
    verdict(found, "; ".join(found) or "a sharer's write was lost")
