#!/usr/bin/python3
"""A Diameter server dies with a request open at its peer, and the pair then switches over. The next server counts its
hop-by-hop identifiers from 1 too, and is given the answer to its predecessor. --control has no switchover.
"""
import time

from ends import DIAMETER, avp, command_of, diameter, origin
from lab import ONE, PEER, TWO, main, open_diameter, wait


def about(name, flags):
    return diameter(flags, 258, 1, avp(263, b"server.server;" + name), origin("server.server"), application=4)


def play(lab, control):
    guests = {each: lab.guest(each) for each in (ONE, TWO, PEER)}
    ends = {each: guests[each].end() for each in guests}
    peer = ends[PEER]
    for address in ONE, TWO:
        ends[address].listen(address, 3868, "diameter")
    lab.pair(3868)
    assert open_diameter(peer, 3001)
    peer.set(answers=False)
    at_work, other = sorted((ends[ONE], ends[TWO]), key=lambda each: not each.events("got"))
    at_work.send(3001, about(b"alice", 0xC0), DIAMETER)
    wait(lambda: len(peer.events("got")) == 2)
    at_work.kill()
    wait(lambda: other.events("got"))
    time.sleep(0.5)
    other.send(3001, about(b"bobby", 0xC0), DIAMETER)
    wait(lambda: len(peer.events("got")) == 3)
    if not control:
        before = lab.primary()
        lab.command("switchover", "--force")
        wait(lambda: lab.primary() != before)
    for name in b"alice", b"bobby":
        peer.send(3001, about(name, 0x40), DIAMETER)
    time.sleep(3)
    answers = [each.data[42:47] for each in other.events("got") if command_of(each.data) == 258]
    print("The new server has asked about bobby, and was answered about", answers)
    return answers != [b"bobby"]


main(play)
