#!/usr/bin/python3
"""usage: full_disk_behind_a_backlog.py CHECKOUT [--control]

A single gateway holds a backlog, and other files then fill its disk. The application returns, and must be able to
answer every message. With --control the disk does not fill. Needs root and loop devices."""
import time

from site_kit import CONTROL, Peer, Site, main, need


def echo_until(client, is_done, patience):
    import hitless

    heard_at = time.monotonic()
    while not is_done() and time.monotonic() < heard_at + patience:
        for event in list(client.receive(timeout=0.05)):
            heard_at = time.monotonic()
            try:
                if isinstance(event, hitless.Message):
                    client.send(event, timeout=patience)
            except hitless.QueueFull:
                return


def script():
    site = Site("a", disk_mb=600).up()
    peers = [Peer(5000 + i, addresses=("10.1.0.1",)) for i in range(32)]
    for peer in peers:  # each within its window of 2 MiB
        for i in range(1400):
            peer.send(b"%d %d " % (peer.port, i) + bytes(1100))
        need("the SACKs", peer.idle)
    time.sleep(3)
    if not CONTROL:
        site.fill("a")
    sacked = sum(len(peer.sacked) for peer in peers)

    def answered():
        return sum(len(peer.received) for peer in peers)

    echo_until(site.client(), lambda: answered() == sacked, patience=60)
    print(f"{answered()} of {sacked} messages are answered. The WAL is {site.status('a').get('wal')}.")
    return answered() < sacked


main(script, limit=400)
