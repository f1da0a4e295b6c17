#!/usr/bin/python3
"""A client sends 3,000 messages to a healthy collector that reads 100 a second, closes gracefully, and dials again from
its port. Nothing fails. All must reach the collector, ahead of the close. --control dials again from another port.
With --drops the collector closes a socket that has an error, as event loops do. It then loses messages unlisted.
"""
import collections
import sys
import time

from ends import number_of, word
from lab import ONE, PEER, main, wait

COUNT = 3000
KEEPS_OLD_SOCKETS = """
def enter(raw, name, self=self):
    return End.enter(self, raw, (name, time.time()))
self.enter = enter
"""
DROPS_AT_AN_ERROR = (
    KEEPS_OLD_SOCKETS
    + """
def read(link, self=self):
    if link.raw.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
        self.note("down", link, b"error")
        return self.close(link.name)
    return End.read(self, link)
self.read = read
"""
)


def play(lab, control):
    guests = {each: lab.guest(each) for each in (ONE, PEER)}
    server, peer = guests[ONE].end(), guests[PEER].end()
    server.listen(ONE, 5000)
    server.run(DROPS_AT_AN_ERROR if "--drops" in sys.argv else KEEPS_OLD_SOCKETS)
    server.set(read_gap=0.01, keeps=8)
    peer.set(keeps=8)
    lab.pair(5000, backends=(ONE,))
    peer.dial(PEER, 3001, 5000)
    for number in range(COUNT):
        peer.send(3001, bytes(246) + word(number), 99)
    wait(lambda: len(peer.events("sent")) == COUNT)
    peer.close(3001)
    time.sleep(2)
    port = 3002 if control else 3001
    peer.dial(PEER, port, 5000)
    peer.send(port, bytes(246) + word(COUNT), 99)
    wait(lambda: len(server.events("got")) > COUNT, 60, must=False)
    got = {number_of(each.data) for each in server.events("got")}
    listed = lab.export()[1]
    missing = set(range(COUNT + 1)) - got
    print(
        "The collector's first association ended by",
        [each.data for each in server.events("down") if each.link[0] == 3001],
    )
    print(f"It lacks {len(missing)} messages. Listed:", dict(collections.Counter(each["reason"] for each in listed)))
    print("Neither read nor listed:", len(missing - {number_of(each["payload"]) for each in listed}))
    print(*lab.said("pool_")[:3], sep="\n")
    return bool(missing)


main(play)
