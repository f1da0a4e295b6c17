#!/usr/bin/python3
"""A pool is removed while its hung backend has 100 unread messages. They must be listed then, after the pool has been
put back, and 75 s later. --restarts removes it by restarts."""
import signal
import sys
import time
from pathlib import Path

from ends import number_of, word
from lab import ONE, PEER, main, wait


def away(text):
    return text.replace("[pool.servers]", "[pool.stps]").replace('pool = "servers"', 'pool = "stps"')


def back(text):
    return text.replace("[pool.stps]", "[pool.servers]").replace('pool = "stps"', 'pool = "servers"')


def play(lab, control):
    guests = {each: lab.guest(each) for each in (ONE, PEER)}
    server, peer = guests[ONE].end(), guests[PEER].end()
    server.listen(ONE, 5000)
    lab.pair(5000, backends=(ONE,), pool="retain_ms = 1000")
    peer.dial(PEER, 3001, 5000)
    wait(lambda: server.events("up", 3001))
    server.run("self.links[3001].reads = False; self.watch(self.links[3001])")
    for number in range(100):
        peer.send(3001, b"billing " * 30 + word(number), 98)
    time.sleep(12)

    def count(when):
        head, listed = lab.export()
        found = {number_of(each["payload"]) for each in listed if each["payload_protocol"] == 98}
        print(f"{when}, {len(found)} of 100 are listed. The export's head: {head}")
        return len(found)

    if "--restarts" in sys.argv:
        for node in sorted("ab", key=lab.primary().__eq__):
            path = Path(f"site/{node}/hitless.toml")
            path.write_text(away(path.read_text()))
            lab.stop(node, signal.SIGTERM)
            lab.start(node)
            time.sleep(6)
    else:
        lab.reload(away)
    time.sleep(12)
    counts = [count("Removed")]
    print(lab.command("status"), peer.events("down"))
    lab.reload(back)
    time.sleep(4)
    peer.dial(PEER, 3002, 5000)
    peer.load([3002], 20, 20, "(b'x' * 99, 97)")
    time.sleep(20)
    counts.append(count("Put back"))
    lab.command("switchover", "--force")
    time.sleep(3)
    counts.append(count("Switched"))
    print(len(server.events("got", 3002)), lab.command("mailbox", "drop", "-a", "servers", "--retained"))
    return counts != [100] * 3


main(play)
