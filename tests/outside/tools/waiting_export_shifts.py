#!/usr/bin/python3
"""usage: waiting_export_shifts.py CHECKOUT [--control]

The application is down, so nothing is consumed. One peer has 8,000 messages waiting, and four others go on sending 200
a second each. `mailbox export --waiting` must have each message that waited before it began exactly once.
With --control the busy peer has only 4,000, which the gateway does not take for a flood."""

import collections
import sys
import threading
import time

sys.dont_write_bytecode = True
import kit  # noqa: E402


def chat(peers):
    for number in range(10**6):
        for peer in peers:
            peer.send(b"quiet %d %d" % (peer.port, number))
        time.sleep(0.005)


def script():
    site = kit.Site().up()
    for host in range(21, 25):
        kit.sh(f"ip address add 192.0.2.{host}/24 dev peers0")
    busy, quiet = kit.Peer(), [kit.Peer(5000 + host, home=f"192.0.2.{host}") for host in range(21, 25)]
    kit.send_all(busy, b"busy", 4000 if kit.CONTROL else 8000)
    threading.Thread(target=chat, args=(quiet,), daemon=True).start()
    is_wrong = False
    for _ in range(5):
        time.sleep(0.3)
        waited = {each for peer in [busy, *quiet] for each in list(peer.sacked)}
        done = site.run(site.primary(), "mailbox export -a echo --waiting", show=False)
        listed = collections.Counter(bytes.fromhex(line["payload"]) for line in kit.lines_of(done))
        missing, twice = waited - set(listed), [each for each, count in listed.items() if count > 1]
        print(f"exit {done.returncode}: of {len(waited)} that waited, {len(missing)} are missing; {len(twice)} repeat")
        is_wrong |= done.returncode == 0 and bool(missing or twice)
    return is_wrong


kit.main(script)
