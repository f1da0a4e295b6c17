#!/usr/bin/python3
"""usage: open_requests_are_in_no_list.py CHECKOUT [--control]

A pool's backend has acknowledged 20 Diameter requests, and answered none, when the whole site loses power. Afterwards
each must be a message of `spool export` or of `mailbox export --retained`. With --control they are not Diameter's."""

import base64
import struct
import sys
import time

sys.dont_write_bytecode = True
import kit  # noqa: E402


def request(number):
    session = struct.pack("!II", 263, 0x40 << 24 | 24) + b"session-%08d" % number
    return struct.pack("!5I", 1 << 24 | 20 + len(session), 0xC0 << 24 | 272, 4, number, number) + session


def payloads_in(done):
    lines = [line for line in kit.lines_of(done) if "payload" in line]
    return {(base64.b64decode if "type" in line else bytes.fromhex)(line["payload"]) for line in lines}


def script():
    site = kit.Site(kit.SETTINGS, init="--backends 192.0.2.11:2905")
    kit.start_backend(site, echo=False)
    site.up()
    kit.need("a backend", lambda: any(pool["accepts"] for pool in site.status(site.primary())["pools"]))
    time.sleep(2)
    peer, requests = kit.Peer(6000), {b"other" * kit.CONTROL + request(number) for number in range(1, 21)}
    for each in requests:
        peer.send(each, protocol=0 if kit.CONTROL else 46)
    kit.need("SACKs", peer.idle)
    time.sleep(2)
    print("open requests:", site.status(site.primary())["pools"][0]["open_requests"])
    site.procs["h"].kill()
    kit.blackout(site, peer)

    node = site.primary()
    export = site.run(node, "spool export", show=False)
    entries = b"".join(base64.b64decode(line["value"]) for line in kit.lines_of(export) if "value" in line)
    site.run(node, "mailbox import -a servers", export.stdout)
    while spools := kit.spools(site, node):
        site.run(node, "spool remove --id " + spools[0]["id"], show=False)
    done = site.run(node, "mailbox export -a servers --retained", show=False)
    print(f"spool export -> exit {export.returncode}; mailbox export --retained -> exit {done.returncode}")
    missing = requests - payloads_in(export) - payloads_in(done)
    print(f"{len(missing)} of 20 are in no list; table entries have the bytes of {sum(m in entries for m in missing)}")
    return bool(missing)


kit.main(script)
