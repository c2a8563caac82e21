#!/usr/bin/env python3
"""Hostile guests try to use up a gateway's reserve, and a bystander on another volume must still be served.

  growth   One guest begins writes whose first part is one byte, on as many connections as the gateway will read.
           It then sends that byte on each, so that each goes on to a part of a whole block.
  refused  Each of 60 guests sends bad requests for as long as the gateway takes any, and reads no reply.
  owed     One guest opens its volume on 850 connections, each behind many options whose replies it does not read.
  many     Each of 16 guests opens 16 connections to the least gateway, and sends nothing.
  volumes  The admin attaches 300 volumes to a gateway with 544 MiB. Each guest that gets in stops amid a write.
  detached Sixteen times, a guest opens 16 connections, its volume is detached, and it keeps them open.
  kept     A guest reads no replies, and keeps its connection while its volume is detached. The gateway must hang up.
  dead     The bystander's former host has stopped amid a write, over TCP. Other guests then use up the shared budget.
  unproven The same, but that host has sent all of its write, and dies before it can answer the gateway's probe.
  buffered As `dead`, but the successor's first request comes in one packet with its open.
"""

import contextlib
import ctypes
import fcntl
import resource
import select
import termios

from rig import *

BLOCK, mode = 64 << 10, sys.argv[1]
resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)


def begin_write(uri, offset, length):
    guest = Nbd(uri)
    guest.s.sendall(Nbd.head(WRITE, offset, length))
    return guest


def grow(c):
    """The shared budget has 44 MiB, of which 11 are the volume's share. The reserve has 36."""
    uri = c.volume("hog", "128M", "--block-size", "64K")
    share = begin_write(uri, 0, 11 * M + BLOCK)
    hogs = [begin_write(uri, (index + 1) * BLOCK - 1, 32 * M) for index in range(750)]
    share.s.close()
    time.sleep(3)
    for hog in hogs:
        hog.s.sendall(b"x")
    time.sleep(15)
    return hogs


def send_bad_requests(c):
    hogs, empty_reads = [], Nbd.head(READ, 0, 0) * 7000
    for index in range(60):
        hogs.append(hog := Nbd(c.volume(f"hog{index}", "32M"), status=True))
        if index == 0:
            hog.s.sendall(Nbd.head(READ, 0, 15 * M))
        sent = 0
        while select.select([], [hog.s], [], 0.3)[1]:
            sent += hog.s.send(empty_reads[sent % 28 :])
    return hogs


def open_behind_unread_replies(c):
    uri = c.volume("hog", "128M")
    name, path = re.match(r"nbd\+unix:///(\w+)\?socket=(.*)", uri).groups()
    option = lambda kind, data=b"": b"IHAVEOPT" + struct.pack(">II", kind, len(data)) + data
    unread = lambda link: struct.unpack("i", fcntl.ioctl(link, termios.FIONREAD, bytes(4)))[0]

    def send(links, data):
        for link in links:
            with contextlib.suppress(ConnectionError):
                link.sendall(data)
        time.sleep(0.3)

    hogs = [begin_write(uri, 0, length) for length in (10 * M, 32 * M)]
    links = [socket.socket(socket.AF_UNIX) for _ in range(850)]
    for link in links:
        link.connect(path)
    # A long option makes the gateway read more at a time. The first link then shows when the others are full.
    send(links, struct.pack(">I", 3) + option(99, bytes(16_000)))
    while True:
        before = unread(links[0])
        send(links[:1], option(99) * 200)
        if unread(links[0]) == before:
            break
        send(links[1:], option(99) * 200)
    send(links, option(99) * 1200 + option(Nbd.OPT_GO, struct.pack(">I", len(name)) + name.encode() + bytes(2)))
    time.sleep(3)
    say(f"each socket has {unread(links[1])} bytes unread, and the gateway {c.rss('g0')} MiB")
    return hogs, links


def open_connections(c):
    uris = [c.volume(f"hog{index}", "32M") for index in range(16)]
    return [Nbd(uri) for uri in uris for _ in range(16)]


def stall_many_volumes(c):
    """The bystander's volume and 258 more are served, and the log tells why the others are not."""
    for index in range(300):
        c.sh("volume", "create", name := f"hog{index}", "--size", "32M", "--block-size", "64K")
        if index < 258:
            c.attach(name, 0, "--wait", 60 if index == 257 else 0)
        else:
            # The manager lets only a standby wait for a full gateway.
            assert "can serve only" in c.sh("volume", "attach", name, "--node", "g0", "--wait", 0, check=False)
            c.attach(name, 0, "--standby", "--wait", 0)

    def uris():
        volumes = json.loads(c.sh("volume", "list", "--json"))
        return [uri for it in volumes if (uri := it["attachments"][0]["uri"]) and uri != bystander]

    c.wait(lambda: len(uris()) == 300 or len(uris()) == 258 and "as its `memory_bytes` allows" in c.log("g0"))
    # The first guests take the shared budget and half of the reserve.
    return [begin_write(uri, 0, 7 * M if index < 3 else M - 1024) for index, uri in enumerate(uris())]


def keep_detached_connections(c):
    c.sh("volume", "create", "hog", "--size", "32M")
    hogs = []
    for _ in range(16):
        uri = c.attach("hog")
        hogs += [Nbd(uri) for _ in range(16)]
        c.sh("volume", "detach", "hog")
    return hogs


def keep_unread_replies(c):
    hog = Nbd(c.volume("hog", "32M"))
    hog.s.sendall(Nbd.head(READ, 0, 8 * M))
    assert hog.reply()[0] == 0
    c.sh("volume", "detach", "hog")
    (hang_up := select.poll()).register(hog.s, select.POLLRDHUP)
    verdict(not hang_up.poll(40_000), "a detached volume's connection keeps its memory")


def die_amid_a_write(c):
    """The gateway cannot tell this host from one that is dead, until the keep-alive's first probe after 60 s."""
    hogs = [begin_write(bystander, 0, 2 * M)]
    time.sleep(1)
    return hogs + [begin_write(c.volume(f"hog{index}", "32M"), 0, 2 * M) for index in range(12)]


def die_before_a_probe(c):
    hog = Nbd(bystander)
    hog.read(0, 1)
    Nbd(bystander).read(0, 1)
    hog.s.sendall(Nbd.head(WRITE, 0, 2 * M) + bytes(2 * M - 1))
    c.wait(lambda: fcntl.ioctl(hog.s, termios.TIOCOUTQ, bytes(4)) == bytes(4))
    # From here on the socket's filter drops every packet, so nothing is acknowledged.
    drop_all, SO_ATTACH_FILTER = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0)), 26
    hog.s.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(drop_all)))
    hog.s.sendall(bytes(1))
    time.sleep(1)
    return [hog] + [begin_write(c.volume(f"hog{index}", "32M"), 0, 2 * M) for index in range(12)]


def read_behind_the_open(c):
    hogs, guest = die_amid_a_write(c), Nbd(bystander, timeout=40, opens=False)
    name = guest.name.encode()
    guest.s.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name + Nbd.head(READ, 0, 512))
    guest.get(10)
    verdict(not select.select([guest.s], [], [], 40)[0], "other volumes' guests have shut out a bystander")


def is_served(uri):
    try:
        guest = Nbd(uri, timeout=40)
        return guest.write(0, b"B" * M) == 0 and guest.read(0, M) == b"B" * M
    except (TimeoutError, EOFError, ConnectionError):
        return False


memory_mib = {"growth": 640, "owed": 640, "volumes": 544}.get(mode, 512)
is_tcp = mode in ["dead", "unproven", "buffered"]
with Cluster(gateway_toml=f"workers = 1\nmemory_bytes = {memory_mib * M}", tcp=is_tcp) as c:
    bystander = c.volume("bystander", "16M", "--block-size", "64K")
    assert is_served(bystander)
    hogs = {
        "growth": grow,
        "refused": send_bad_requests,
        "owed": open_behind_unread_replies,
        "many": open_connections,
        "volumes": stall_many_volumes,
        "detached": keep_detached_connections,
        "kept": keep_unread_replies,
        "dead": die_amid_a_write,
        "unproven": die_before_a_probe,
        "buffered": read_behind_the_open,
    }[mode](c)
    is_shut_out = not is_served(bystander)
    assert is_shut_out or mode != "volumes" or len(hogs) == 258, "more volumes are served than the memory allows for"
    verdict(is_shut_out, "other volumes' guests have shut out a bystander")
