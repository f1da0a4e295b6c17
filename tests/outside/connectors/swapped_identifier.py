#!/usr/bin/env python3
"""A radio node writes NGAP's payload protocol in the wrong byte order, and so does its AMF. It sends its Setup to port
38412, by which docs/exec.md says that NGAP is known. After a restart, the successor must be replayed that Setup and the
node must get a Reset, or else the association must end. In the control the identifier is 0."""

import time

import kit
from kit import hitless

IDENTIFIER = 0 if kit.CONTROL else 60 << 24
SETUP, UPLINK = bytes([0, 21, 0, 3, 0, 0, 0]), bytes([0, 46, 64, 15, 0, 0, 2, 0, 10, 0, 2, 0, 1, 0, 85, 0, 2, 0, 1])
PROGRAM = f"""
ours = listening(38412).accept()[0]
info = [(132, 1, struct.pack("HHHxxI20x", 0, 0, 0, socket.htonl({IDENTIFIER})))]
while message := ours.recv(4000):
    say("read procedure", message[1])
    if message[1] == 21: ours.sendmsg([bytes([0x20, 21, 0, 3, 0, 0, 0])], info)
"""


def case(site):
    site.pair()
    first, node = site.exec(PROGRAM), kit.End()
    link = node.connect(38412)
    node.send(link, SETUP, payload_protocol=IDENTIFIER)
    kit.wait(node.got)
    first.stop()
    second = site.exec(PROGRAM).owns()
    node.send(link, UPLINK, payload_protocol=IDENTIFIER, stream=1)
    time.sleep(2)
    has_setup, has_old = ("read procedure %d" % each in second.log() for each in (21, 46))
    is_reset, has_ended = any(each[1] == 20 for each in node.got()), bool(node.of(hitless.Down))
    print(f"Setup replayed: {has_setup}; Reset sent: {is_reset}; old UE's message given: {has_old}; ended: {has_ended}")
    return not has_ended and not (has_setup and is_reset)


kit.main(case)
