#!/usr/bin/env python3
"""A tool sends 600 messages to a healthy peer that is behind, and exits with 0, without a close. Its next run has other
work, which takes 12 s. The peer then catches up. Each accepted send must reach it, or be listed.
In the control there is no next run."""

import time

import kit
from kit import hitless

FIRST = """
ours = sctp(); ours.connect(PEER)
for number in range(600): ours.send(b"message %04d" % number + bytes(988))
os._exit(0)
"""
NEXT = """
ours = sctp(); ours.connect((PEER[0], PORT + 1))
time.sleep(12)
"""


def case(site):
    site.pair()
    peer = kit.End(receive_buffer=1 << 16)
    peer.listen(), peer.listen(kit.PORT + 1)
    peer.reads = False
    time.sleep(0.2)
    assert site.exec(FIRST).wait(30) == 0
    if kit.CONTROL:
        time.sleep(12)
    else:
        assert site.exec(NEXT).wait(30) == 0
        print(site.runs[-1].log(), end="")
    peer.reads = True
    kit.settle(lambda: len(peer.events), 4)
    arrived, listed = len(peer.got()), len(site.export("--retained"))
    ends = [str(each.reason) for each in peer.of(hitless.Down)]
    print(f"accepted 600, arrived {arrived}, listed {listed}; the peer saw {ends}")
    return arrived + listed < 600


kit.main(case)
