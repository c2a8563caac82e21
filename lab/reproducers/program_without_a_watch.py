#!/usr/bin/env python3
"""A program that uses the library keeps its volume if the manager is lost just after the opening.

Only the program's first connection to the manager gets through, so its long poll has not been answered. The manager then
loses its database, and recovers. With `watched`, all connections get through, which is the control.
"""

import contextlib
from pathlib import Path

from rig import *

is_open_to_all = threading.Event()


def copy(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def relay(listener: socket.socket, port: int) -> None:
    while True:
        near = listener.accept()[0]
        try:
            far = socket.create_connection(("127.0.0.1", port))
        except OSError:
            near.close()
            continue
        for ends in [(near, far), (far, near)]:
            threading.Thread(target=copy, args=ends, daemon=True).start()
        is_open_to_all.wait()


with Cluster(capacity=[256 * M] * 6) as c:
    if "watched" in sys.argv:
        is_open_to_all.set()
    threading.Thread(target=relay, args=(socket.create_server(("127.0.0.1", c.port + 9)), c.port), daemon=True).start()
    c.sh("join", c.token("client", "program"), "--dir", f"{c.d}/program")
    config = next(Path(c.d, "program").rglob("*.toml"))
    config.write_text(config.read_text().replace(f':{c.port}"', f':{c.port + 9}"'))
    c.sh("volume", "create", "v", "--size", "16M")
    c.sh("manager", "backup", f"{c.d}/backup", "--config", c.config("manager"))
    c.sh("volume", "attach", "v", "--node", "program")

    shell = Path(str(shutil.which("stonework"))).parent / "examples/library_shell"
    program = c.p["program"] = subprocess.Popen([shell, config], stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def ask(line: str) -> str:
        assert program.stdin and program.stdout
        program.stdin.write(f"{line}\n".encode())
        program.stdin.flush()
        say(line, "->", answer := program.stdout.readline().decode().strip())
        return answer

    def write() -> str:
        ask("write 0 4096 1")
        return ask("wait 120")

    assert ask("open v") == "ok" and write() == "Ok(Done)"
    time.sleep(2)  # in which the control's long poll is answered
    c.kill("manager")
    is_open_to_all.set()
    shutil.rmtree(f"{c.d}/mgr")
    c.sh("manager", "restore", f"{c.d}/backup", "--config", c.config("manager"))
    c.start("manager")
    c.wait(lambda: "makes changes again" in c.sh("manager", "resume", check=False))
    c.sh("status", "--wait-ok", 120)

    is_attached = '"program"' in c.sh("volume", "show", "v", "--json")
    assert not is_attached or write() == "Ok(Done)"
    verdict(not is_attached, "the program has lost its attachment")
