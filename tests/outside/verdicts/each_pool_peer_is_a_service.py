#!/usr/bin/python3
"""One host opens an association to a pool's listener each second, each from another source port. Nothing fails.
The pair must stay protected, and not move an address more than the ten times in three minutes of steering.md.
With --control the listener is an application's."""
import socket
import sys
import threading
import time

sys.dont_write_bytecode = True
from kit import CONTROL, Peer, Site, Traffic, main, need, start_backend  # noqa: E402

A = socket.inet_aton("192.0.2.1")


def count_moves():
    sniffer, macs = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(0x806)), []

    def sniff():
        while frame := sniffer.recv(100):
            if frame[28:32] == A and macs[-1:] != [frame[22:28]]:
                macs.append(frame[22:28])

    threading.Thread(target=sniff, daemon=True).start()
    return lambda: max(0, len(macs) - 1)


def script():
    site = Site(init="" if CONTROL else "--backends 192.0.2.11:2905")
    start_backend(site, ports=range(6000, 6040))
    site.up()
    time.sleep(3)
    Traffic(site, count=1, rate=10, echo=None if CONTROL else False)
    need("protection", lambda: site.status("a").get("protected"))
    time.sleep(4)
    moves, looks = count_moves(), []
    for port in range(6001, 6031):
        Peer(port).send(b"hello")
        for _ in range(10):
            time.sleep(0.1)
            looks.append(site.status("a").get("protected"))
    site.run("a", "status")
    print(f"protected in {sum(looks)} of {len(looks)} looks; 192.0.2.1 moved {moves()} times")
    return moves() > 10 or sum(looks) < len(looks) / 2


main(script)
