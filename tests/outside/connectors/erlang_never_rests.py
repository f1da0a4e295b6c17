#!/usr/bin/env python3
"""An Erlang echo server under `rest` answers 2,000 messages, is idle for 3 s, and is killed. It only sends SCTP
messages, so nothing may be set aside. With --stop it is restarted instead, with --drain-for 10.
In the control the server is in Python."""

import sys
import time

import kit

PYTHON = """
ours = listening().accept()[0]
while message := ours.recv(100): ours.send(message)
"""


def case(site):
    site.pair()
    program = PYTHON if kit.CONTROL else ["escript", kit.HERE / "programs/echo.escript"]
    run, peer = site.exec(program, "--finished-by", "rest", "--drain-for", 10), kit.End()
    link = peer.connect()
    for number in range(2000):
        peer.send(link, b"%d" % number)
        time.sleep(0.001)
    kit.wait(lambda: len(peer.got()) == 2000)
    time.sleep(3)
    began = time.monotonic()
    run.stop() if "--stop" in sys.argv else run.crash()
    aside = site.export("--set-aside")
    print(f"answered 2000, set aside {len(aside)}; the end took {time.monotonic() - began:.1f} s")
    return aside


kit.main(case)
