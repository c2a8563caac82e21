"""A real QEMU as an NBD client, for the scripts beside this file."""

import re
import subprocess
import time


class QemuIo:
    """qemu-io on an attachment's Unix socket, set to reconnect as GUESTS.md says."""

    def __init__(self, uri):
        secret, path = re.match(r"nbd\+unix:///(\w+)\?socket=(.*)", uri).groups()
        options = f"driver=nbd,server.type=unix,server.path={path},export={secret},reconnect-delay=86400"
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        self.process = subprocess.Popen(["qemu-io", "--image-opts", options], text=True, **pipes)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()

    def start(self, command):
        self.process.stdin.write(command + "\n")
        self.process.stdin.flush()
        time.sleep(1)

    def run(self, command):
        """Returns all that was printed up to the end of this command, whose last line is a rate or a failure."""
        self.start(command)
        return self.wait()

    def wait(self):
        output = ""
        while "ops/sec" not in output and "failed" not in output:
            assert (line := self.process.stdout.readline()), output
            output += line
        print(output, end="")
        return output
