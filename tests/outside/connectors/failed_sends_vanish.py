#!/usr/bin/env python3
"""A client subscribes to SCTP_SEND_FAILED, and sends to a peer that is behind. It is restarted with SIGTERM, and the
peer aborts in between. Each accepted send must reach the peer, come back to a program, or be set aside.
In the control the peer aborts just after the restart."""

import re
import time

import kit
from kit import hitless

PROGRAM = """
ours = sctp()
ours.setsockopt(132, 11, bytes([0, 0, 0, 1]))  # SCTP_EVENTS: failed sends
ours.connect(PEER)
if RUN == 0:
    for number in range(600): ours.send(b"message %04d" % number + bytes(988))
say("ready")
try:
    while True:
        data, _, flags, _ = ours.recvmsg(4000)
        if not data: break
        if flags & 0x8000: say("failed:", data[48:60].decode())
except OSError as error: say(error)
time.sleep(100)
"""


def case(site):
    site.pair()
    peer = kit.End(receive_buffer=1 << 16)
    peer.listen()
    peer.reads = False
    time.sleep(0.2)
    first = site.exec(PROGRAM, "--finished-by", "rest").says("ready")
    time.sleep(1)
    first.stop()
    if kit.CONTROL:
        second = site.exec(PROGRAM, "--finished-by", "rest").says("ready")
    site.command("reset", "--peer", "192.0.2.1", node="p", check=True)
    peer.reads = True
    kit.wait(lambda: peer.of(hitless.Down))
    if not kit.CONTROL:
        second = site.exec(PROGRAM, "--finished-by", "rest").says("ready")
    time.sleep(12)  # more than --claim-within
    second.stop()
    arrived = {each[:12].decode() for each in peer.got()}
    returned = set(re.findall("failed: (.*)", first.log() + second.log()))
    listed = {each["payload"][:12].decode() for each in site.export("--retained")}
    missing = 600 - len(arrived | returned | listed)
    print(f"accepted 600, arrived {len(arrived)}, came back {len(returned)}, listed {len(listed)}, vanished {missing}")
    assert len(arrived) < 600, "the peer was not behind"
    return missing


kit.main(case)
