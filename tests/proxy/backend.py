"""Runs in a guest: osmo-stp, freeDiameterd and Kamailio on Linux's SCTP, and the Diameter server behind that relay.

    backend.py ADDRESS GATEWAY FOLDER

It obeys `kill` and `start` on its input, and answers each with a line of JSON.
"""

import collections
import contextlib
import os
import select
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "exec"))
import links  # noqa: E402
import sockets  # noqa: E402

ADDRESS, _, FOLDER = sys.argv[1:]
SERVER_PORT = 4868
ANSWER_AFTER_S = 0.1  # So some requests are open at any moment.
COMMANDS = (
    f"osmo-stp -c {FOLDER}/stp.cfg",
    f"freeDiameterd -q -q -q -c {FOLDER}/{ADDRESS}.diameter",
    f"kamailio -DD -E -m 16 -f {FOLDER}/{ADDRESS}.kamailio -Y /mnt",
)


class Server(links.DiameterPeer):
    def on_message(self, message):
        command = int.from_bytes(message[5:8], "big")
        if command == self.CAPABILITIES:
            self.send(0, command, message[12:20], self.SUCCESS + self.capabilities)
            links.say(event="relaying")
        elif message[4] & self.REQUEST:
            answers.append((time.monotonic() + ANSWER_AFTER_S, self, command, message))
        return True


def start():
    return [subprocess.Popen(each.split(), stdin=subprocess.DEVNULL, start_new_session=True) for each in COMMANDS]


def main():
    door = sockets.Socket()
    door.listen(ADDRESS, SERVER_PORT)
    subprocess.run("busybox mount -t tmpfs none /mnt".split(), check=True)
    programs = start()
    while True:
        timeout = max(answers[0][0] - time.monotonic(), 0) if answers else None
        for readable in select.select([*links.links, door.raw, sys.stdin], [], [], timeout)[0]:
            if readable is door.raw:
                Server(links.Relay(), door.accept(), "server")
            elif readable is not sys.stdin:
                links.links[readable].on_readable()
            elif (order := sys.stdin.readline().strip()) == "kill":
                for each in programs:
                    os.killpg(each.pid, signal.SIGKILL)
                for each in programs:
                    each.wait()
                answers.clear()
                links.say(event=order)
            else:
                programs = start()
                links.say(event=order)
        while answers and answers[0][0] <= time.monotonic():
            _, server, command, request = answers.popleft()
            with contextlib.suppress(BrokenPipeError):  # A killed relay's last request may be read after the kill.
                server.send(request[4] & server.PROXIABLE, command, request[12:20], server.SUCCESS + server.origin)


answers = collections.deque()
main()
