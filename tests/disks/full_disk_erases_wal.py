#!/usr/bin/python3
"""usage: full_disk_erases_wal.py CHECKOUT [--control]

A backlog is on both disks. The standby's disk then fills, both machines lose power, and 8 KiB of the primary's WAL
are damaged. The standby's WAL had the whole backlog, so the application should get it. With --control the standby's
disk does not fill. Needs root and loop devices."""
import glob
import os
import struct
import time

from site_kit import CONTROL, TABLE, Peer, Site, drain, main, need, notices, payloads, sh


def holding(node, text):
    """The files of the WAL that have this text, and bear their own stamp."""
    for path in glob.glob(f"disk-{node}/state/????????.wal"):
        data, crc = open(path, "rb").read(), int(os.path.basename(path)[:8], 16) ^ 0xFFFFFFFF
        for byte in data[:16]:
            crc = TABLE[(crc ^ byte) & 255] ^ crc >> 8
        if data[16:20] == struct.pack("<I", crc ^ 0xFFFFFFFF) and text in data:
            yield path, data.index(text)


def script():
    site = Site(disk_mb=400, extra="[failover]\nsuspect_after_ms = 200").up()
    with site.client() as client:
        drain(client, 1)
    peers = [Peer(5000 + i, addresses=("10.1.0.1",)) for i in range(20)]
    for i in range(1000):
        peers[0].send(b"<early>%d " % i + bytes(250))
    need("the SACKs", peers[0].idle)
    need("the standby's copy", lambda: list(holding("b", b"<early>99")))
    if not CONTROL:
        site.fill("b")
    for peer in peers[1:]:  # until its prepared files are used up
        for i in range(1400):
            peer.send(b"%d %d " % (peer.port, i) + bytes(1100))
        need("the SACKs", peer.idle)
    time.sleep(3)
    print("The standby's WAL still has the early messages:", bool(list(holding("b", b"<early>"))))
    site.power_cut("a", "b")
    sh("rm -f disk-b/filler")
    for path, at in list(holding("a", b"<early>"))[:1]:
        sh(f"dd if=/dev/zero of={path} bs=512 seek={at // 512} count=16 conv=notrunc,fsync status=none")
    site.up()
    early = set(peers[0].sacked)
    events = drain(site.client(), 8)
    missing = early - set(payloads(events))
    print(f"Of the {len(early)} messages that both disks had, the application lacks {len(missing)}.", notices(events))
    return bool(missing)


main(script)
