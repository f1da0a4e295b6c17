#!/usr/bin/python3
"""usage: committed_again_after_two_filling_wals.py CHECKOUT [--control] [--at-once]

An application works off a backlog. Each gateway's process is killed and restarted in turn, so both WALs are filling.
The site then loses power: the primary and the application first, and the standby a moment after its takeover.
No disk has an error. A new instance reads the spool. The control lets the WALs become whole before the power fails.
With --at-once both machines fail together, and the spool is called damaged though nothing is missing."""
import sys
import threading
import time

from kit import CONTROL, OPT, Peer, Site, drain, hitless, key, main, need, now, payloads, say
from site_kit import notices

AT_ONCE = "--at-once" in sys.argv


class Worker(threading.Thread):
    """Commits four messages at a time, and begins the next commit only when the last has been accepted."""

    def __init__(self, site):
        super().__init__(daemon=True)
        self.site, self.accepted, self.stops = site, set(), False
        self.start()

    def run(self):
        with self.site.client(auto_commit=False) as client:
            while not self.stops:
                if not (events := list(client.receive(timeout=0.05, limit=4))):
                    continue
                try:
                    ticket = client.commit()
                except hitless.NotOwner:
                    continue
                while not self.stops:
                    try:
                        client.await_acceptance(ticket, 0.05)
                    except hitless.TimedOut:
                        continue
                    self.accepted |= set(map(key, payloads(events)))
                    break
                time.sleep(0.005)


def attempt(site, port):
    need("protection", site.protected)
    peers = [Peer(port + number) for number in range(24)]
    need("the associations", lambda: all(peer.state == "up" for peer in peers))
    for number in range(24 * 900):
        peers[number % 24].send((b"%d-%d|" % (port, number)).ljust(1200, b"."))
    need("the SACKs", lambda: all(peer.idle() for peer in peers), 60)
    sacked = {key(each) for peer in peers for each in peer.sacked}
    for node in "ab":
        site.ctl(node, "rate 3")
        site.ctl(node, "delay 10")
    worker = Worker(site)
    need("the first commits", lambda: worker.accepted)
    first = site.primary()
    second = "ab".replace(first, "")
    for node in second, first:
        site.kill(node)
        site.on(node)
        need(
            "the standby",
            lambda: site.status(node).get("role") == "standby" and site.status(node).get("wal") == "filling",
        )
        time.sleep(0.3)
    if CONTROL:
        need("whole WALs", lambda: all(site.status(node).get("wal") == "complete" for node in "ab"), 90)
    before = len(worker.accepted)
    need("more commits", lambda: len(worker.accepted) > before + 8)
    say("before the power fails:", {node: (site.status(node)["role"], site.status(node)["wal"]) for node in "ab"})
    worker.stops = True
    if AT_ONCE:
        site.off("a", "b", lands=0)
    else:
        site.off(second, lands=0)
        need("the takeover", lambda: site.status(first).get("role") == "primary")
        time.sleep(0.7)
        site.off(first, lands=0)
    worker.join()
    for peer in peers:
        peer.state = "ended"
    for node in "ab":
        site.ctl(node, "rate 0")
        site.ctl(node, "delay 0")
    site.on("a", "b")
    with site.client() as client:
        events = drain(client, 40, lambda events: payloads(events))
    got = {key(event.payload): event for event in events if isinstance(event, hitless.Message)}
    again = worker.accepted & got.keys()
    print(*notices(events), sep="\n")
    say(
        f"END {len(worker.accepted)} messages had accepted commits, and {len(again)} of them came again:",
        [(k, got[k].maybe_seen) for k in sorted(again)][:8],
    )
    say(f"{len(sacked - worker.accepted - got.keys())} are in neither, since their commit's answer was cut off")
    return bool(again) or any(getattr(event, "damaged", False) for event in events)


def script():
    timers = "[failover]\nsuspect_after_ms = 200\ncold_start_after_ms = 3000"
    with Site("ab", extra=timers, fs=OPT.get("fs", "ext4")) as site:
        site.up()
        began, port = now(), 5000
        while now() < began + 80:
            if attempt(site, port := port + 100):
                return True
        return False


main(script)
