#!/usr/bin/env python3
"""Two peers of a pool each list a second address that the pair cannot reach, the same for both, as Linux does for
docker0. Their backend's machine dies with one message of each. The list must say whose each is, and `feed` must
deliver it. In the control they list no other address."""

import json
import socket
import struct
import subprocess
import threading
import time

import kit
from kit import hitless

DOCKER = "172.17.0.1"


def checksum(data):
    crc = 0xFFFFFFFF
    for octet in data:
        crc ^= octet
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return struct.pack("<I", crc ^ 0xFFFFFFFF)


def pack(kind, value):
    return struct.pack("!HH", kind, 4 + len(value)) + value + bytes(-len(value) % 4)


def unpack(data):
    while data:
        kind, length = struct.unpack_from("!HH", data)
        yield kind, data[4:length]
        data = data[length + -length % 4 :]  # noqa: E203


class Peer:
    """Just enough of SCTP over UDP, and of an ASP."""

    def __init__(self, address):
        kit.add_addresses(address)
        self.address, self.socket, self.tag, self.sent, self.got = address, socket.socket(type=2), 0, 0, []
        self.socket.bind((address, 9899))
        listed = [address] if kit.CONTROL else [address, DOCKER]
        offer = struct.pack("!4sIHHI", socket.inet_aton(address), 1 << 16, 2, 2, 0)
        self.is_up = False
        threading.Thread(target=self.serve, daemon=True).start()
        self.emit(1, offer + b"".join(pack(5, socket.inet_aton(each)) for each in listed))
        kit.wait(lambda: self.is_up)
        self.send(bytes([1, 0, 3, 1, 0, 0, 0, 8]))
        kit.wait(lambda: self.got)

    def emit(self, kind, value, flags=0, to=(kit.SERVICE[0], 9899)):
        head, chunk = struct.pack("!HHI", 3905, 2905, self.tag), pack(kind << 8 | flags, value)
        self.socket.sendto(head + checksum(head + bytes(4) + chunk) + chunk, to)

    def send(self, payload):
        self.emit(0, struct.pack("!IHHI", self.sent, 0, self.sent, 3) + payload, 3)
        self.sent += 1

    def serve(self):
        while True:
            packet, source = self.socket.recvfrom(9000)
            for kind, value in unpack(packet[12:]):
                if kind >> 8 == 2:
                    (self.tag,) = struct.unpack_from("!I", value)
                    self.emit(10, dict(unpack(value[16:]))[7])
                elif kind >> 8 == 4:
                    self.emit(5, value, to=source)
                elif kind >> 8 == 0:
                    self.got.append(value[12:])
                    self.emit(3, value[:4] + struct.pack("!II", 1 << 16, 0))
                self.is_up |= kind >> 8 == 11


def backend(node):
    def react(event):
        if isinstance(event, hitless.Message) and event.payload[2] == 3:
            end.send(event.association, bytes([1, 0, 3, 4, 0, 0, 0, 8]), payload_protocol=3)

    end = kit.End(node, react=react)
    end.listen(2905)
    return end


def case(site):
    site.pool(2905, 'balance = "together"')
    subprocess.run(f"ip route add {DOCKER} dev lo".split(), check=True)  # Packets go there, and nobody answers.
    _, survivor = backend("q"), backend("r")
    site.await_backends()
    peers = [Peer("192.0.2.21"), Peer("192.0.2.22")]
    time.sleep(1)
    site.kill("q")
    for each in peers:
        each.send(bytes([1, 0, 1, 1, 0, 0, 0, 18]) + each.address.encode())
    kit.wait(lambda: len(site.export("--set-aside", application="servers")) == 2)
    time.sleep(2)
    links = json.loads(site.command("associations", "--json").stdout)
    links = links["associations"] if isinstance(links, dict) else links
    is_wrong = False
    for item in site.export("--set-aside", application="servers"):
        sender = item["payload"][8:].decode()
        print(f"the message of {sender} is listed as that of {item['peer_address']}")
        feed = "mailbox", "feed", "-a", "servers", "--force", "--name", item["name"]
        done = site.command(*feed)
        print("  feed:", (done.stdout + done.stderr).strip())
        if done.returncode != 0:
            done = site.command(*feed, "--association", next(e["id"] for e in links if sender in json.dumps(e)))
            print("  feed --association:", (done.stdout + done.stderr).strip())
        is_wrong |= item["peer_address"] != sender
    time.sleep(1)
    fed = [each for each in survivor.got() if each[2] == 1]
    print(len(fed), "of 2 reached the new backend")
    return is_wrong or len(fed) != 2


kit.main(case)
