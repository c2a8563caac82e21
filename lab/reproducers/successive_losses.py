#!/usr/bin/env python3
"""An acknowledged write must outlast two disk faults in turn, between which `stonework status` says ok.

1. A is acknowledged by s0 to s4, and the disk of s0 is copied.
2. B reaches only s0 to s3, and is not acknowledged. The gateway dies.
3. s0 is restored from the copy, which lacks B. The script waits until all groups are ok.
4. s1 gets an empty disk. Unless the log has been closed meanwhile, only four members now speak for it.

The script exits with 1 if the block cannot be read. The proxies only drop messages, as a network may: no server lies.
With --control, the first fault is left out.
"""

import json
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import urllib.request

IS_CONTROL = "--control" in sys.argv
PORT = int(os.environ.get("PORT", 24100))
DIR, START, running = tempfile.mkdtemp(), time.time(), {}


def say(*words):
    print(f"[{time.time() - START:5.1f} s]", *words, flush=True)


def sw(*words):
    env = {**os.environ, "STONEWORK_CONFIG": f"{DIR}/admin.toml"}
    must_succeed = words != ("status", "--json")
    return subprocess.run(["stonework", *words], env=env, capture_output=True, text=True, check=must_succeed).stdout


def spawn(name, *command):
    log = open(f"{DIR}/{name}.log", "a")
    running[name] = subprocess.Popen(command, stdout=log, stderr=log)


def kill(name):
    process = running.pop(name)
    process.kill()
    process.wait()


def until(what, is_done, seconds=60):
    end = time.time() + seconds
    while not is_done():
        assert time.time() < end, f"the set-up failed: {what}"
        time.sleep(0.05)


def token(*words):
    return next(word for word in sw("token", *words).split() if len(word) > 60)


def servers():
    return json.loads(sw("server", "list", "--json"))


def log_bytes(index):
    page = urllib.request.urlopen(f"http://127.0.0.1:{PORT + 30 + index}/metrics").read().decode()
    return int(re.search(r"(?m)^stonework_server_log_bytes (\d+)", page)[1])


def are_groups_ok():
    """The health as a whole is never ok while the gateway is down."""
    status = json.loads(sw("status", "--json"))
    return status["groups_ok"] == status["groups"]


def start_server(index):
    spawn(f"s{index}", "stonework", "server", "--config", f"{DIR}/servers/s{index}.toml")


def start_gateway():
    spawn("gateway", "stonework", "gateway", "--config", f"{DIR}/g/gateway.toml")


def proxy(index):
    config = open(f"{DIR}/servers/s{index}.toml").read()
    key = os.path.join(f"{DIR}/servers", re.search(r'^key_file = "(.*)"', config, re.M)[1])
    return ["stonework-lab", "lie", "--key", key, "--listen", f"127.0.0.1:{PORT + 10 + index}"]


def set_mode(mode, *indices):
    for index in indices:
        until("a proxy", lambda: subprocess.run([*proxy(index), mode], capture_output=True).returncode == 0)


class Nbd:
    def __init__(self, name, seconds):
        self.socket = socket.create_connection(("127.0.0.1", PORT + 3))
        self.socket.settimeout(seconds)
        self.take(18)
        self.socket.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name.encode())
        self.take(10)

    def take(self, count):
        data = b""
        while len(data) < count:
            more = self.socket.recv(count - len(data))
            if not more:
                raise EOFError
            data += more
        return data

    def send(self, kind, offset, data=b""):
        self.socket.sendall(struct.pack(">IHHQQI", 0x25609513, 0, kind, 0, offset, 4096) + data)

    def reply(self):
        assert struct.unpack(">IIQ", self.take(16))[1] == 0

    def read(self, offset):
        self.send(0, offset)
        self.reply()
        return self.take(4096)


def connect(name):
    end = time.time() + 60
    while True:
        try:
            return Nbd(name, 60)
        except (ConnectionError, EOFError):
            assert time.time() < end
            time.sleep(0.1)


def play():
    sw("init", "--address", f"127.0.0.1:{PORT}", "--metrics", f"127.0.0.1:{PORT + 1}", "--web", f"127.0.0.1:{PORT + 2}",
       "--data-dir", f"{DIR}/manager", "--dir", DIR)
    spawn("manager", "stonework", "manager", "--config", f"{DIR}/manager.toml")
    listing = ["stonework", "server", "list", "--config", f"{DIR}/admin.toml"]
    until("the manager", lambda: subprocess.run(listing, capture_output=True).returncode == 0)
    for index in range(6):
        sw("join", token("server", f"s{index}", "--rack", f"r{index}"), "--dir", DIR, "--data-dir", f"{DIR}/disk{index}",
           "--address", f"127.0.0.1:{PORT + 10 + index}", "--listen", f"127.0.0.1:{PORT + 20 + index}",
           "--metrics", f"127.0.0.1:{PORT + 30 + index}")
        with open(f"{DIR}/servers/s{index}.toml", "a") as config:
            config.write("\n[store]\ncapacity_bytes = 268435456\n")
        spawn(f"proxy{index}", *proxy(index), "--upstream", f"127.0.0.1:{PORT + 20 + index}", "honest")
        start_server(index)
    sw("join", token("gateway", "g"), "--dir", f"{DIR}/g", "--no-proxy", "--listen", f"127.0.0.1:{PORT + 3}", "--metrics", f"127.0.0.1:{PORT + 4}")
    start_gateway()
    until("six servers", lambda: sum(server["up"] for server in servers()) == 6)
    sw("volume", "create", "v", "--size", "4M")
    name = re.search(r"nbd://[^/]*/(\S+)", sw("volume", "attach", "v", "--node", "g"))[1]
    disk = connect(name)
    disk.send(1, 4096, b"N" * 4096)
    disk.reply()
    sw("status", "--wait-ok", "60")

    set_mode("silent", 5)
    disk.send(1, 0, b"A" * 4096)
    disk.reply()
    say("A is acknowledged; s5 has missed it")
    time.sleep(0.5)
    running["s0"].send_signal(signal.SIGSTOP)
    subprocess.run(["cp", "-a", "--sparse=always", f"{DIR}/disk0", f"{DIR}/copy0"], check=True)
    running["s0"].send_signal(signal.SIGCONT)

    set_mode("silent", 4)
    disk.send(1, 0, b"B" * 4096)
    until("a write that has reached four members", lambda: min(map(log_bytes, range(4))) > log_bytes(4))
    kill("gateway")
    time.sleep(0.5)
    set_mode("honest", *range(6))
    say("the gateway has died; B is not acknowledged")

    if not IS_CONTROL:
        kill("s0")
        shutil.rmtree(f"{DIR}/disk0")
        os.rename(f"{DIR}/copy0", f"{DIR}/disk0")
        until("s0 is down", lambda: not are_groups_ok())
        start_server(0)
        say("first fault: s0 is restored from a copy")
    until("all groups are ok", are_groups_ok)
    say("status: ok")

    kill("s1")
    shutil.rmtree(f"{DIR}/disk1")
    start_server(1)
    say("last fault: s1 gets an empty disk")
    start_gateway()
    disk = connect(name)
    assert disk.read(4096) == b"N" * 4096
    say("the next block reads well")
    try:
        data = disk.read(0)
    except TimeoutError:
        say("THE BLOCK IS LOST: no answer in 60 s, with all six servers up")
        print(subprocess.run(["stonework", "status", "--config", f"{DIR}/admin.toml"], capture_output=True, text=True).stdout)
        return 1
    say("the block reads as", data[:1])
    return int(data not in (b"A" * 4096, b"B" * 4096))


try:
    code = play()
finally:
    for name in list(running):
        kill(name)
    shutil.rmtree(DIR)
sys.exit(code)
