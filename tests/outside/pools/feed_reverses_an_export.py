#!/usr/bin/python3
"""A hung backend dies with 2,000 messages of one stream unread. The peer dials again, and the operator imports the
export and feeds all. They must come in their stream's order. In the control the list is dropped before the import.
"""
import time

from ends import number_of, word
from lab import ONE, PEER, main, wait


def play(lab, control):
    guests = {each: lab.guest(each) for each in (ONE, PEER)}
    server, peer = guests[ONE].end(), guests[PEER].end()
    server.listen(ONE, 5000)
    lab.pair(5000, backends=(ONE,))
    peer.dial(PEER, 3001, 5000)
    wait(lambda: server.events("up", 3001))
    server.set(reads=False)
    for number in range(2000):
        peer.send(3001, bytes(246) + word(number), 99)
    time.sleep(2)
    server.kill()
    wait(lambda: peer.events("down"))
    server = guests[ONE].end()
    server.listen(ONE, 5000)
    wait(lambda: set(lab.backends("health").values()) == {"healthy"})
    time.sleep(1)
    peer.dial(PEER, 3001, 5000)
    wait(lambda: server.events("up", 3001))
    lines = lab.command("mailbox", "export", "-a", "servers").stdout
    if control:
        lab.command("mailbox", "drop", "-a", "servers", "--all")
    for words in ("import",), ("feed", "--all", "--force"):
        print(lab.command("mailbox", *words, "-a", "servers", input=lines).stdout, end="")
    wait(lambda: len(server.events("got")) >= 2000, must=False)
    got = [number_of(each.data) for each in server.events("got")]
    print(len(got), "have come. Steps back:", [each for each in zip(got, got[1:]) if each[0] >= each[1]])
    return got != list(range(2000))


main(play)
