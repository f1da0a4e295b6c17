#!/usr/bin/python3
"""A backend is killed while its kernel still has megabytes for a peer that has stopped reading, so its leg does not
end. That kernel acknowledges and discards what the peer goes on sending. The pair switches over, and the peer catches
up 90 s later. Each of its messages must then have been read or be listed. The pair has the defaults. --control does not
switch.
"""
import time

from ends import number_of
from lab import ONE, PEER, main, wait


def play(lab, control):
    guests = {each: lab.guest(each) for each in (ONE, PEER)}
    server, successor, peer = guests[ONE].end(), guests[ONE].end(), guests[PEER].end()
    server.listen(ONE, 5000, buffer=8 << 20)
    server.set(keeps=4), peer.set(keeps=4)
    lab.pair(5000, backends=(ONE,))
    peer.dial(PEER, 3001, 5000)
    wait(lambda: server.events("up", 3001))
    peer.set(reads=False)
    server.run("for n in range(14000): self.send(3001, bytes(1000), 99)")
    wait(lambda: len(server.events("sent")) > 10000, 40)
    time.sleep(4)
    peer.load([3001], 5, 30, "(bytes(246) + word(n), 98)")
    time.sleep(8.1)  # An unread message would make it an abort.
    server.kill()
    time.sleep(0.1)
    successor.listen(ONE, 5000)

    def count(when):
        head, listed = lab.export()
        known = {number_of(each.data) for each in server.events("got") + successor.events("got")}
        known |= {number_of(each["payload"]) for each in listed if each["payload_protocol"] == 98}
        sent = {number_of(each.data) for each in peer.events("sent")}
        gone = sorted(sent - known)
        print(f"{when}, {len(gone)} of {len(sent)} are neither read nor listed: {gone[:1]} to {gone[-1:]}.", head)
        return gone

    time.sleep(5)
    assert len(count("5 s after the death")) > 10, "the end of the leg is not hidden"
    if not control:
        assert lab.command("switchover", "--force").returncode == 0
    time.sleep(90)
    peer.set(reads=True)
    wait(lambda: peer.events("down"), 50)
    time.sleep(3)
    return bool(count("After the peer's close"))


main(play)
