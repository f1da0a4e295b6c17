#!/usr/bin/python3
"""A backend stops reading one leg, while another is so busy that copies move to files within 2 s. The backend dies when
retain_ms is long past. What it had acknowledged and not read must be listed. The operator does nothing. --control
begins the load 8 s later. retain_ms is 1 s to save time; --patient leaves it at 60 s.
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
    pool, seconds = ("", 85) if "--patient" in sys.argv else ("retain_ms = 1000", 25)
    limits = "\n[limits]\nreceive_memory = 33554432\n"
    lab.pair(5000, backends=(ONE,), pool=pool, edit=lambda text: text + limits)
    for port in 3001, 3002:
        peer.dial(PEER, port, 5000)
        wait(lambda: server.events("up", port))
    server.run("self.links[3001].reads = False; self.watch(self.links[3001])")
    for number in range(100):
        peer.send(3001, b"billing " * 30 + word(number), 98)
    time.sleep(8 * control)
    peer.load([3002], 300, seconds, "(bytes(8000) + word(n), 99)")
    time.sleep(seconds + 3)
    server.kill()
    time.sleep(8)
    head, listed = lab.export()
    found = {number_of(each["payload"]) for each in listed if each["peer_port"] == 3001}
    print("The backend has read", len(server.events("got", 3001)), "of 100, and", len(found), "are listed:", head)
    assert not server.events("got", 3001) and len(server.events("got", 3002)) > 200 * seconds
    return len(found) != 100


main(play)
