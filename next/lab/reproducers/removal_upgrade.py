#!/usr/bin/env python3
"""A write that a build with quick writes has acknowledged must survive an attempt to upgrade to this one.

Usage: removal_upgrade.py OLD_BINARY NEW_BINARY kill|term
The old gateway is stopped, by SIGKILL or by SIGTERM, just after a write that it has acknowledged after one round. Every
new node must either refuse its disk with a hint and leave it unchanged, or serve that write. It exits with 1 otherwise.

It needs a build of 70b0f0b, so it is run by hand. It uses the loopback ports from $PORT (23200) up.
"""
import hashlib, json, os, pathlib, shutil, socket, struct, subprocess, sys, tempfile, time, urllib.request

PORT, MIB = int(os.environ.get("PORT", 23200)), 1 << 20
ROOT, processes, began = tempfile.mkdtemp(), [], time.time()
binary, new_binary, how = sys.argv[1:]


def say(*words):
    print(f"[{time.time() - began:5.1f}]", *words, flush=True)


def run(*words, check=True):
    env = {**os.environ, "STONEWORK_CONFIG": f"{ROOT}/admin.toml"}
    return subprocess.run([binary, *words], capture_output=True, text=True, env=env, check=check).stdout


def token(*words):
    return max(run("token", *words).split(), key=len)


def start(role, config):
    log = open(f"{ROOT}/{os.path.basename(config)}.log", "a")
    processes.append(subprocess.Popen([binary, role, "--config", f"{ROOT}/{config}"], stdout=log, stderr=log))


class Nbd:
    def __init__(self, uri):
        name = uri.strip().rsplit("/", 1)[1].encode()
        self.link = socket.create_connection(("127.0.0.1", PORT + 3), timeout=60)
        self.take(18)
        self.link.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name)
        self.take(10)

    def take(self, count):
        data = b""
        while len(data) < count:
            data += self.link.recv(count - len(data)) or sys.exit("the gateway hung up")
        return data

    def send(self, kind, offset, length, data=b""):
        self.link.sendall(struct.pack(">IHHQQI", 0x25609513, 0, kind, 0, offset, length) + data)

    def error(self):
        return struct.unpack(">IIQ", self.take(16))[1]

    def write(self, offset, data):
        self.send(1, offset, len(data), data)
        return self.error()

    def read(self, offset, length):
        self.send(0, offset, length)
        assert self.error() == 0
        return self.take(length)


def start_all():
    start("manager", "manager.toml")
    for index in range(6):
        start("server", f"servers/s{index}.toml")
    start("gateway", "g/gateway.toml")
    time.sleep(1)
    run("status", "--wait-ok", "60")


def stop_all():
    for process in reversed(processes):
        process.terminate()
        process.wait()
    processes.clear()


def files_of_servers():
    files = (path for path in pathlib.Path(ROOT).glob("disk*/*") if path.is_file())
    return {path: hashlib.sha256(path.read_bytes()).digest() for path in files}


def refuses(role, config):
    command = [new_binary, role, "--config", f"{ROOT}/{config}"]
    try:
        result = subprocess.run(command, capture_output=True, text=True, timeout=10)
    except subprocess.TimeoutExpired:
        return False
    say(result.stderr.strip())
    return result.returncode == 1 and "hint: " in result.stderr


def main():
    global binary
    at = lambda offset: f"127.0.0.1:{PORT + offset}"
    run("init", "--address", at(0), "--metrics", at(1), "--web", at(2), "--data-dir", f"{ROOT}/manager", "--dir", ROOT)
    start("manager", "manager.toml")
    time.sleep(1)
    for index in range(6):
        run("join", token("server", f"s{index}", "--rack", f"r{index}"), "--dir", ROOT, "--data-dir", f"{ROOT}/disk{index}",
            "--listen", at(10 + index), "--metrics", at(30 + index))
        with open(f"{ROOT}/servers/s{index}.toml", "a") as config:
            config.write(f"\n[store]\ncache_bytes = {32 * MIB}\ncapacity_bytes = {64 * MIB}\n")
    run("join", token("gateway", "g"), "--dir", f"{ROOT}/g", "--listen", at(3), "--metrics", at(4))
    stop_all()
    start_all()
    run("volume", "create", "v", "--size", "4M")
    uri = run("volume", "attach", "v", "--node", "g")
    run("status", "--wait-ok", "60")

    # Writes go on until one has been acknowledged after one round, which the gateway's counter shows.
    count = lambda: [line for line in urllib.request.urlopen(f"http://{at(4)}/metrics").read().decode().splitlines()
                     if "quick_writes_total" in line and not line.startswith("#")]
    disk, last = Nbd(uri), None
    for number in range(1, 250):
        before, last = count(), bytes([number]) * 4096
        assert disk.write(0, last) == 0
        if number > 10 and count() != before:
            break
    processes[-1].terminate() if how == "term" else processes[-1].kill()
    stop_all()

    before = files_of_servers()
    if all(refuses("server", f"servers/s{index}.toml") for index in range(6)) and refuses("manager", "manager.toml"):
        assert files_of_servers() == before, "a refused disk was changed"
    else:
        binary = new_binary
    start_all()
    time.sleep(2)
    found = Nbd(uri).read(0, 4096)
    say(f"acknowledged: write {last[0]}; read: write {found[0]}")
    return int(found != last)


try:
    sys.exit(main())
finally:
    for process in processes:
        process.kill()
        process.wait()
    shutil.rmtree(ROOT)
