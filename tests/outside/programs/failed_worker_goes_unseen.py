#!/usr/bin/env python3
"""A collector under `rest` forks a worker for each message, twice over so that it need not reap it. The worker cannot
store the message, and exits with 1. The message must be set aside. In the control it forks only once."""

import time

import kit

PROGRAM = """
ours = listening().accept()[0]
while message := ours.recv(100):
    if child := os.fork():
        os.waitpid(child, 0)
        continue
    if %s and os.fork(): os._exit(0)
    say("the store has failed"); os._exit(1)
"""


def case(site):
    site.pair()
    run, peer = site.exec(PROGRAM % (not kit.CONTROL), "--finished-by", "rest").owns(), kit.End()
    peer.send(peer.connect(), b"in hand")
    run.says("the store has failed")
    time.sleep(2)
    run.stop()
    listed = [each["payload"] for each in site.export()]
    print("the worker has failed; listed:", listed)
    return b"in hand" not in listed


kit.main(case)
