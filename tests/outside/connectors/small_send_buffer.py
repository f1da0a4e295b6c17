#!/usr/bin/env python3
"""With `send_buffer = 65536`, a server under `answer` sends 200 parts and then the answer to a request. Its peer has
stopped reading. It is killed, and the peer reads on 8 s later. The association must stay, and
each request be answered. In the control the buffer has its default size. BUFFER names another size."""

import os
import time

import kit
from kit import hitless

PROGRAM = """
ours = listening().accept()[0]
while message := ours.recv(100):
    for _ in range(200): ours.send(bytes(1000))
    ours.send(message)
"""
COUNT = 20


def case(site):
    site.pair("" if kit.CONTROL else f"group.default.send_buffer = {os.environ.get('BUFFER', 65536)}")
    options = "--answer-key", "0:8", "--drain-for", 2
    run, peer = site.exec(PROGRAM, *options), kit.End(receive_buffer=1 << 16)
    link = peer.connect()
    peer.reads = False
    time.sleep(0.2)
    sent = [b"%08d" % number for number in range(COUNT)]
    for each in sent:
        peer.send(link, each)
        time.sleep(0.1)
    run.crash()
    site.exec(PROGRAM, *options).owns()
    time.sleep(8)
    peer.reads = True
    kit.settle(lambda: len(peer.events), 3)
    answered, ends = set(sent) & set(peer.got()), [str(each.reason) for each in peer.of(hitless.Down)]
    print(*(each for run in site.runs for each in run.log().splitlines() if "Aborting" in each), sep="\n")
    print(f"sent {COUNT}, answered {len(answered)}; the peer saw {ends}")
    return ends or len(answered) != COUNT


kit.main(case)
