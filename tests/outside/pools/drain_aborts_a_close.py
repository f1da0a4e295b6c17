#!/usr/bin/python3
"""A client sends 3,000 messages to a healthy collector that reads 100 a second, and closes gracefully. The operator
gives `drain --force`: "The backend first gets all that was on its way". --control gives a plain `drain`.
--reload takes the backend out of the files instead.
"""
import collections
import sys
import time

from ends import number_of, word
from lab import ONE, PEER, TWO, main, wait

COUNT = 3000


def play(lab, control):
    guests = {each: lab.guest(each) for each in (ONE, PEER)}
    server, peer = guests[ONE].end(), guests[PEER].end()
    server.listen(ONE, 5000)
    server.set(read_gap=0.01, keeps=8)
    peer.set(keeps=8)
    lab.pair(5000, backends=(ONE,))
    peer.dial(PEER, 3001, 5000)
    for number in range(COUNT):
        peer.send(3001, bytes(246) + word(number), 99)
    wait(lambda: len(peer.events("sent")) == COUNT)
    peer.close(3001)
    time.sleep(3)
    if "--reload" in sys.argv:
        lab.reload(lambda text: text.replace(ONE, TWO))
    else:
        done = lab.command("backends", "drain", f"{ONE}:5000", *([] if control else ["--force"]))
        print("The drain exits with", done.returncode, done.stdout, done.stderr)
    wait(lambda: server.events("down", 3001), 60, must=False)
    missing = set(range(COUNT)) - {number_of(each.data) for each in server.events("got")}
    listed = lab.export()[1]
    print("The collector's association ended by", [each.data for each in server.events("down", 3001)])
    print(f"It lacks {len(missing)} messages. Listed:", dict(collections.Counter(each["reason"] for each in listed)))
    print("Neither read nor listed:", len(missing - {number_of(each["payload"]) for each in listed}))
    return bool(missing)


main(play)
