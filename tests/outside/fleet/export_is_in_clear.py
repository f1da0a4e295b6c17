#!/usr/bin/env python3
"""usage: export_is_in_clear.py CHECKOUT [--control]

Messages wait for an application. The operator runs `hitless mailbox list --waiting`, and then
`mailbox export --waiting` on the standby, while we listen on the management network. The control uses the primary."""
import base64
import re
import socket

from fleet_kit import CONTROL, Fleet, HarnessFailure, Peer, main, need, say

SECRET = b"subscriber 001010123456789"


def script():
    f = Fleet(spares=0, members=1).up(load=False)
    peer = Peer(6000, addresses=["192.0.2.11"])
    for n in range(20):
        peer.send(SECRET + b" %d" % n)
    need("the SACKs", lambda: len(peer.sacked) == 20)
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
    tap.setsockopt(socket.SOL_SOCKET, 33, 2**24)  # SO_RCVBUFFORCE
    tap.bind(("1b-mgmt0", 0))
    tap.setblocking(False)
    total = 0
    for words in "mailbox list -a echo --waiting", "mailbox export -a echo --waiting":
        if f.run(f.role("p1", "primary" if CONTROL else "standby"), words, show=False).returncode:
            raise HarnessFailure(words)
        heard = b""
        try:
            while True:
                heard += tap.recv(2**17)
        except BlockingIOError:
            pass
        count = sum(
            base64.b64decode(text + b"==").count(SECRET)
            for text in re.findall(rb'"([A-Za-z0-9+/]{60,}=*)"', heard)
            if len(text) % 4 == 0
        )
        say(f"`hitless {words}`: {count} of 20 payloads were read off the management network")
        total += count
    return total > 0


main(script)
