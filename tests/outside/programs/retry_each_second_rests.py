#!/usr/bin/env python3
"""A relay under `rest` has a message in hand for a peer without room, and sends it again each second, by a timer that
is 20 ms late. docs/exec.md says that such a program does not rest. It is killed after 12 s. The message must be
delivered, given again or listed. In the control it sends again every 500 ms."""

import time

import kit

PROGRAM = """
door = listening(); slow, quick = door.accept()[0], door.accept()[0]
def is_taken(message):
    try: return slow.send(message, socket.MSG_DONTWAIT)
    except BlockingIOError: return False
while is_taken(bytes(30_000)) or time.sleep(0.5) or is_taken(bytes(30_000)): pass
say("full")
message = quick.recv(100)
while not is_taken(message): select.select([quick], [], [], %s)
say("passed on"); time.sleep(100)
"""
READER = """
door = listening(); links = [door.accept()[0], door.accept()[0]]
while True: say("got", select.select(links, [], [])[0][0].recv(100))
"""


def case(site):
    site.pair()
    run = site.exec(PROGRAM % (0.5 if kit.CONTROL else 1.02), "--finished-by", "rest").owns()
    slow, quick = kit.End(receive_buffer=1 << 16), kit.End(name="app2")
    slow.connect()
    slow.reads = False
    link = quick.connect()
    run.says("full")
    quick.send(link, b"in hand")
    time.sleep(12)
    assert "passed on" not in run.log()
    run.crash()
    second = site.exec(READER, "--finished-by", "rest").owns()
    slow.reads = True
    time.sleep(3)
    found = dict(
        delivered=b"in hand" in slow.got(),
        given_again="in hand" in second.log(),
        listed=any(each["payload"] == b"in hand" for each in site.export()),
    )
    print(found)
    return not any(found.values())


kit.main(case)
