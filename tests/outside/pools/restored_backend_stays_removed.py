#!/usr/bin/python3
"""The only backend's port is mistyped in the files, and the operator mends that 2 s after the reload. The backend is
then healthy and in both files, and nobody has run `backends remove`, so it must take peers. Its ASP is a little behind.
--control waits 15 s.
"""
import time

from ends import M3UA, m3ua_data
from lab import ONE, PEER, activate, main


def play(lab, control):
    guests = {each: lab.guest(each) for each in (ONE, PEER)}
    server, peer = guests[ONE].end(), guests[PEER].end()
    server.listen(ONE, 2905, "m3ua_echo")
    lab.pair(2905, backends=(ONE,))
    peer.dial(PEER, 3001, 2905)
    assert activate(peer, 3001, 1)
    server.set(read_gap=0.01)
    for number in range(1500):
        peer.send(3001, m3ua_data(1, 1, 2, number, 200), M3UA, 1)
    time.sleep(0.5)
    lab.reload(lambda text: text.replace(f"{ONE}:2905", f"{ONE}:2950"))
    time.sleep(15 if control else 2)
    lab.reload(lambda text: text.replace(f"{ONE}:2950", f"{ONE}:2905"))
    time.sleep(20)
    lab.reload(lambda text: text)
    time.sleep(2)
    print(lab.command("backends").stdout)
    peer.dial(PEER, 3002, 2905)
    is_served = activate(peer, 3002, 2)
    print("A new ASP is served:", is_served)
    return not is_served


main(play)
