#!/usr/bin/python3
"""usage: later_copy_deleted_unread.py CHECKOUT [--control]

The primary's disk stalls, so the last SACKed message is on the standby's disk alone when both machines lose power.
The standby boots without its data disk mounted. Once the spool has been read, the disk is mounted and that gateway
restarted. The message must reach the application, or be kept for export. The control mounts the disk at the boot."""
import base64
import json

import signal
import time

from kit import CONTROL, Site, drain, key, main, need, payloads, say, send_backlog, sh
from site_kit import notices


def script():
    with Site("ab", extra="[failover]\nsuspect_after_ms = 200\ncold_start_after_ms = 3000") as site:
        site.up()
        primary = site.primary()
        standby = "ab".replace(primary, "")
        peers, sacked = send_backlog(site, count=100)
        time.sleep(0.3)
        site.ctl(primary, "hang 5000")
        peers[0].send(b"the last one|")
        need("its SACK", peers[0].idle)
        site.off("a", "b", lands=0)
        sacked.add(b"the last one")
        site.on(primary)
        site.on(standby) if CONTROL else site.start(standby)
        with site.client() as client:
            events = drain(client, 30, payloads)
            need("protection", site.protected)
            if not CONTROL:
                site.kill(standby, number=signal.SIGTERM)
                sh(f"rm -r disk-{standby}/state")
                site.on(standby)
            events += drain(client, 6)
        got = set(map(key, payloads(events)))
        for node in "ab":
            lines = map(json.loads, site.command(node, "spool", "export").splitlines())
            got |= {key(base64.b64decode(line["payload"])) for line in lines if line["type"] == "message"}
        print(*(line for line in site.log(standby).splitlines() if "spool" in line), *notices(events), sep="\n")
        is_told = any(getattr(event, "damaged", False) for event in events)
        say(f"END neither delivered nor exported: {sorted(sacked - got)}; damage was told: {is_told}")
        return bool(sacked - got)


main(script)
