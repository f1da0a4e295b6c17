#!/usr/bin/env python3
"""A program under `call` holds ten unfinished messages when its machine dies, and `hitless exec` with it. It has no
twin. `mailbox export` must print them, or else fail. In the control the program alone is killed."""

import time

import kit

PROGRAM = """
ours = listening().accept()[0]
while message := ours.recv(100): say("read", message)
"""


def case(site):
    site.pair()
    run, peer = site.exec(PROGRAM, "--finished-by", "call"), kit.End()
    link = peer.connect()
    for number in range(10):
        peer.send(link, b"%d" % number)
    run.says("read b", 10)
    time.sleep(1)
    run.crash() if kit.CONTROL else run.kill()
    time.sleep(8)
    done = site.command("mailbox", "export", "-a", "app1")
    listed = done.stdout.count('"payload"')
    print(f"the export exits with {done.returncode}, and has {listed} of 10:", done.stdout[:200])
    print("status exits with", site.command("status").returncode)
    return done.returncode == 0 and listed != 10


kit.main(case)
