"""What the scripts about the data path share: the project's rig, pipelined requests, and the verdicts."""

import struct
import sys
import traceback

from rig import READ, WRITE

K = 4096


def block(number, version):
    """The contents of a block. Version 0 is zeros."""
    return struct.pack("<QQ", number, version) * 256 if version else bytes(K)


def pipeline(nbd, requests, depth=64):
    """Sends (kind, offset, length, data), where a read's data is what it must return. Returns those that failed."""
    failed, requests = [], list(requests)
    for first in range(0, len(requests), depth):
        batch = requests[first : first + depth]
        heads = [nbd.head(kind, offset, length, at) for at, (kind, offset, length, _) in enumerate(batch)]
        nbd.s.sendall(b"".join(head + (it[3] if it[0] == WRITE else b"") for head, it in zip(heads, batch)))
        for _ in batch:
            errno, at = nbd.reply()
            kind, offset, length, data = batch[at]
            if errno or kind == READ and nbd.get(length) != data:
                failed.append((kind, offset, errno))
    return failed


def put(nbd, model, blocks, version):
    blocks = list(blocks)
    failed = pipeline(nbd, ((WRITE, it * K, K, block(it, version)) for it in blocks))
    assert not failed, f"writes failed: {failed[:3]}"
    model.update(dict.fromkeys(blocks, version))


def wrong_reads(nbd, model):
    return pipeline(nbd, ((READ, it * K, K, block(it, version)) for it, version in sorted(model.items())))


def run(case):
    """`case` returns what went wrong, or None if the promise held."""
    try:
        bug = case()
    except Exception:  # noqa: BLE001 - any failure of the set-up has an exit status of its own
        traceback.print_exc()
        print("could not set the case up")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "the promise holds")
    sys.exit(int(bool(bug)))
