#!/usr/bin/env python3
"""osmo-stp runs with the options of packaging/osmo-stp.conf, and routes from M3UA to an SCCPlite (IPA) client. That
gets all 50 DATA. The idle STP then has a planned restart, with --drain-for 3 to save a minute. Nothing may be set
aside. In the control the destination is an M3UA ASP."""

import socket
import struct
import time

import kit
import m3ua

UNIT = (kit.ROOT / "packaging/osmo-stp.conf").read_text()
OPTIONS = UNIT.split("/hitless-exec ")[-1].split("-- /usr")[0].split()
IPA = """ as bsc ipa
  routing-key 0 0.0.2
  point-code override dpc 0.0.1
 listen ipa 5003
  local-ip 127.0.0.1
  accept-asp-connections dynamic-permitted
"""


def case(site):
    site.pair()
    first, peer = site.stp(*OPTIONS, "--drain-for", 3, more="" if kit.CONTROL else IPA).owns(), kit.End()
    sender = m3ua.Asp(peer, kit.wait, 1, 6001)
    if kit.CONTROL:
        receiver = m3ua.Asp(peer, kit.wait, 2, 6002)
    else:
        client = socket.create_connection(("127.0.0.1", 5003), 5)
        client.recv(100)  # ID GET
        for body in b"\x05\x00\x05\x01bsc\x00" + b"\x00\x07\x080/0/0\x00", b"\x06":  # ID RESP, ID ACK
            client.send(struct.pack("!HB", len(body), 0xFE) + body)
            time.sleep(0.3)
    for serial in range(50):
        unitdata = bytes.fromhex("090003050702 42fe 02 42fe 06") + b"mark%02d" % serial
        data = m3ua.part(0x210, struct.pack("!IIBxxx", 1, 2, 3) + unitdata)
        peer.send(sender.link, m3ua.make(m3ua.DATA, m3ua.part(6, sender.context) + data), stream=1, payload_protocol=3)
    time.sleep(3)
    arrived = len(receiver.got(m3ua.DATA)) if kit.CONTROL else client.recv(65536).count(b"mark")
    assert arrived == 50, arrived
    began = time.monotonic()
    first.stop()
    took, listed = time.monotonic() - began, site.export()
    print(f"options {OPTIONS}; arrived {arrived} of 50; the stop took {took:.1f} s; set aside {len(listed)}")
    return listed


kit.main(case)
