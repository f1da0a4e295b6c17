#!/usr/bin/python3
"""An STP dies, and the next leaves one ASP's replay unanswered. Meanwhile a monitor connects and closes every 2 s.

Each such close counts as progress of the move, so that ASP is never given up, and no other ASP's DATA passes.
--control has no monitor.
"""
import time

from ends import M3UA, code_of, m3ua_data
from lab import ONE, PEER, TWO, activate, main


def play(lab, control):
    guests = {each: lab.guest(each) for each in (ONE, TWO, PEER)}
    ends = {each: guests[each].end() for each in guests}
    peers, monitor = ends[PEER], guests[PEER].end()
    for address in ONE, TWO:
        ends[address].listen(address, 2905, "m3ua_echo")
    lab.pair(2905, pool='balance = "together"')
    for port in 3001, 3002:
        peers.dial(PEER, port, 2905)
        assert activate(peers, port, port)
    at_work, other = sorted((ends[ONE], ends[TWO]), key=lambda each: not each.events("got"))
    other.run("self.as_some = lambda name, *more: name == 3002 or self.as_m3ua_echo(name, *more); self.role = 'some'")
    at_work.kill()
    began = time.time()
    time.sleep(1)
    peers.send(3001, m3ua_data(1, 1, 2, 7), M3UA, 1)
    for port in range(4000, 4020):
        if not control:
            monitor.dial(PEER, port, 2905)
        time.sleep(0.3)
        monitor.close(port)
        time.sleep(1.7)
    echoes = [round(each.time - began, 1) for each in peers.events("got", 3001) if code_of(each.data) == 0x0101]
    ended = [round(each.time - began, 1) for each in peers.events("down", 3002)]
    print(f"Within 41 s: the sound ASP's DATA came back at {echoes}, and the other was shut down at {ended}.")
    print(lab.command("status").stdout)
    return not echoes or echoes[0] > 15


main(play)
