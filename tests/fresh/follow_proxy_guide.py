"""Types the commands of the proxy's guide into fresh machines, and cuts the primary's power under an association.

    follow_proxy_guide.py TREE
"""

import sys
import time
from pathlib import Path

import machines
from follow_documents import blocks, follow

_ECHO = """
import socket, threading
def serve(link):
    while message := link.recv(9999):
        link.send(message)
door = socket.socket(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_SCTP)
door.bind(("", 2905))
door.listen()
while True:
    threading.Thread(target=serve, args=door.accept()[:1]).start()
"""
_PEER = "stdbuf -oL /usr/lib/usrsctp/client 192.0.2.1 2905 0 0 0 <>/root/input >/root/echoed"
_SERVERS = ["192.0.2.11", "192.0.2.12"]


def wait_until(machine: machines.Machine, condition: str) -> None:
    machine.run(f"until {condition}; do sleep 0.1; done", timeout_s=20)


def main(tree: Path) -> None:
    with machines.booted(tree) as site, machines.guests(_SERVERS, ["/usr/bin/python3", "-c", _ECHO]):
        began = time.monotonic()
        follow(site, blocks("applications/proxy.md", "A protected pool in ten minutes"))
        wait_until(site["a"], "[ $(hitless backends | grep -c healthy) = 2 ]")
        print(f"The pool is healthy {time.monotonic() - began:.0f} s after the first command.")

        site["c"].run(f"apt-get install -y libusrsctp-examples; mkfifo input; systemd-run sh -c '{_PEER}'")
        wait_until(site["a"], "hitless status | grep -q ': protected$'")
        site["c"].run("systemd-run sh -c 'for n in $(seq 100); do echo message $n; sleep 0.1; done >/root/input'")
        wait_until(site["c"], "grep -q 'message 20' echoed")
        site["a"].cut_power()
        wait_until(site["c"], "grep -q 'message 100' echoed")
        site["c"].run("diff <(seq -f 'message %g' 100) <(grep ^message echoed)")
        assert "takeover" in site["b"].run("hitless history")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
