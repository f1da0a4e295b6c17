#!/usr/bin/python3
"""Peers are moved off a freeDiameterd relay that has them in its file, and back. It then waits for three watchdogs.

Every request should be answered. --control moves nobody.
"""
import time

from ends import DIAMETER, capabilities, command_of, diameter, hop_of
from lab import ONE, PEER, TWO, main, open_diameter

PORTS = list(range(4001, 4005))
REQUEST = "request_of(f'c{name}.client', n + 1).replace(b'server', b'remote')"


def play(lab, control):
    guests = {each: lab.guest(each) for each in (ONE, TWO, PEER)}
    known = "".join(f'ConnectPeer = "c{port}.client" {{ ConnectTo = "SELF"; No_TLS; Port = 1; }};' for port in PORTS)
    known += 'ConnectPeer = "far.remote" { ConnectTo = "SELF"; No_TLS; Port = 1; };'
    for address in ONE, TWO:
        lab.free_diameter(guests[address].end(), address, known.replace("SELF", address))
    lab.pair(3868, pool='balance = "together"')
    peers = guests[PEER].end()
    assert all(open_diameter(peers, port) for port in PORTS)
    far = guests[PEER].end()
    far.set(role="diameter", host="far.remote"), far.dial(PEER, 5000, 3868)
    far.send(5000, diameter(0x80, 257, 0, capabilities("far.remote")), DIAMETER), time.sleep(1)
    peers.load(PORTS, 400, 14, f"({REQUEST}, DIAMETER, 1)")
    for _ in range(0 if control else 3):
        time.sleep(3)
        (at_work,) = [name for name, count in lab.backends("peers").items() if count]
        lab.command("backends", "drain", "--force", at_work), lab.command("backends", "resume", at_work)
    time.sleep(17 if control else 8)
    sent, got = ({hop_of(e.data) for e in peers.events(kind) if command_of(e.data) != 280} for kind in ("sent", "got"))
    print("Refused by the relay:", sum(bool(each.data[4] & 0x20) for each in peers.events("got")))
    print(f"Of {len(sent)} requests, {len(sent - got)} have no answer. {len(peers.events('down'))} peers were closed.")
    return bool(sent - got or peers.events("down"))


main(play)
