#!/usr/bin/python3
"""usage: export_and_remove_invents_damage.py CHECKOUT [--control]

The standby restarts under a backlog, takes over while its WAL is filling, and then loses power too. No disk has an
error. The operator exports and removes the spools, oldest first. The control lets the WAL become whole first."""
import json

import time

from kit import CONTROL, Peer, Site, drain, main, need, say
from site_kit import notices


def script():
    timers = "[failover]\nsuspect_after_ms = 200\ncold_start_after_ms = 3000"
    with Site("ab", extra=timers) as site:
        site.up()
        peers = [Peer(5000 + number) for number in range(16)]
        need("the associations", lambda: all(peer.state == "up" for peer in peers))

        def send(first, count):
            for number in range(first, first + count):
                peers[number % 16].send((b"5000-%d|" % number).ljust(1200, b"."))
            need("the SACKs", lambda: all(peer.idle() for peer in peers), 60)

        send(0, 16 * 900)
        first = site.primary()
        second = "ab".replace(first, "")
        site.ctl(second, "rate 3")
        site.kill(second)
        site.on(second)
        state = "complete" if CONTROL else "filling"
        need(
            "the standby",
            lambda: (site.status(second).get("role"), site.status(second).get("wal")) == ("standby", state),
            60,
        )
        site.off(first, lands=0)
        send(20_000, 16)
        say("the successor's WAL is", site.status(second)["wal"])
        site.off(second, lands=0)
        site.ctl(second, "rate 0")
        site.on("a", "b")
        need("protection", site.protected)
        time.sleep(2)
        invented = False
        with site.client() as client:
            events = drain(client, 1, read_spools=False)
            while not invented and (listed := json.loads(site.command("a", "spool", "list", "--json"))):
                say("listed:", [(each["id"], each["messages"], "DAMAGED" * each["damaged"]) for each in listed])
                for verb in "export", "remove":
                    done = site.run("a", "spool", verb, "--id", listed[0]["id"], capture_output=True)
                    say(verb, listed[0]["id"], "->", done.returncode, done.stderr.strip())
                    if invented := done.returncode != 0:
                        break
                events += drain(client, 1.5, read_spools=False)
        print(*notices(events), sep="\n")
        say("END damage was reported:", invented)
        return invented


main(script)
