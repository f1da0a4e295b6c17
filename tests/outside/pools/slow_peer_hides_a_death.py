#!/usr/bin/python3
"""A peer has stopped reading, and is 3 MB behind. Its backend reads 100 of its messages, and is killed a second later.
They must be listed as `no_receipt`, at once and after the peer has caught up 75 s later. All settings are the defaults.
In the control the peer is not behind. --unread has the backend read none of them.
"""
import sys
import time

from ends import number_of, word
from lab import ONE, PEER, main, wait


def play(lab, control):
    guests = {each: lab.guest(each) for each in (ONE, PEER)}
    server, peer = guests[ONE].end(), guests[PEER].end()
    server.listen(ONE, 5000)
    server.set(keeps=4), peer.set(keeps=4)
    lab.pair(5000, backends=(ONE,))
    peer.dial(PEER, 3001, 5000)
    wait(lambda: server.events("up", 3001))
    peer.set(reads=control)
    server.run("for n in range(3000): self.send(3001, bytes(1000), 99)")
    wait(lambda: len(server.events("sent")) == 3000)
    time.sleep(2)
    server.set(reads="--unread" not in sys.argv)
    for number in range(100):
        peer.send(3001, b"billing " * 30 + word(number), 98)
    time.sleep(1)
    print("The backend has read", len(server.events("got")))
    server.kill()

    def count(when):
        head, listed = lab.export()
        found = {number_of(each["payload"]) for each in listed if each["payload_protocol"] == 98}
        print(f"{when}, {len(found)} of 100 are listed. The export's head: {head}")
        return len(found)

    time.sleep(10)
    early = count("10 s after the death")
    time.sleep(65)
    peer.set(reads=True)
    wait(lambda: peer.events("down"), 60)
    time.sleep(3)
    return min(early, count("After the peer's close")) != 100


main(play)
