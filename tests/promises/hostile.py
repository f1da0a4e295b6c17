"""A peer that opens associations as it should, and then sends lies and nonsense under their tags: hostile.py SEED"""

import itertools
import random
import select
import socket
import struct
import sys
import time

GATEWAYS = [("10.1.0.1", 9899), ("10.1.0.2", 9899)]
SCTP_PORT = 2905
ASSOCIATIONS = 6
DATA, INIT, INIT_ACK, SACK, HEARTBEAT, HEARTBEAT_ACK, ABORT, SHUTDOWN = range(8)
COOKIE_ECHO, COOKIE_ACK = 10, 11
OTHER_TYPES = [1, 2, 4, 5, 8, 9, 10, 11, 12, 13, 14, 15, 0x40, 0x80, 0x82, 0x84, 0xC0, 0xC1, 0xC2]
rng = random.Random(int(sys.argv[1]))


def crc_of_byte(value):
    for _ in range(8):
        value = value >> 1 ^ 0x82F63B78 * (value & 1)
    return value


CRC_TABLE = [crc_of_byte(value) for value in range(256)]


def crc32c(data):
    value = 0xFFFFFFFF
    for byte in data:
        value = CRC_TABLE[value & 255 ^ byte] ^ value >> 8
    return value ^ 0xFFFFFFFF


def chunk(kind, body, flags=0):
    return struct.pack("!BBH", kind, flags, 4 + len(body)) + body + bytes(-len(body) % 4)


def items(data):
    """Chunks or parameters, each as its first two bytes and its body."""
    while len(data) >= 4 and (length := int.from_bytes(data[2:4], "big")) >= 4:
        yield data[:2], data[4:length]
        data = data[length + -length % 4 :]


def near(number):
    """Mostly beside the truth, and at times at the edge of some range."""
    far = rng.choice([255, 8191, 8192, 65535, 65536, 2**31 - 1, 2**31, -8192, rng.getrandbits(32)])
    return (number + (far if rng.random() < 0.1 else rng.randint(-4, 6))) % 2**32


class Association:
    def __init__(self, udp, port):
        self.udp, self.port, self.tag, self.up = udp, port, 0, False
        self.next_tsn, self.highest_seen = rng.choice([2**32 - 5, rng.getrandbits(32)]), 0
        self.ends_at = time.monotonic() + 0.3  # unless it comes up
        self.fatal = rng.choice([0, 0.002, 0.05])  # how often it does what is likely to end it
        window = rng.choice([1500, 65536, 2**32 - 1])
        self.send(chunk(INIT, struct.pack("!IIHHI", rng.randrange(1, 2**32), window, 4, 4, self.next_tsn)))

    def send(self, chunks):
        ports = struct.pack("!HHI", self.port, SCTP_PORT, self.tag)
        self.udp.sendto(ports + struct.pack("<I", crc32c(ports + bytes(4) + chunks)) + chunks, rng.choice(GATEWAYS))

    def hear(self, kind, body):
        if kind == INIT_ACK and not self.tag:
            self.tag, _, _, _, first_tsn = struct.unpack_from("!IIHHI", body)
            self.highest_seen = (first_tsn - 1) % 2**32
            self.send(chunk(COOKIE_ECHO, dict(items(body[16:]))[b"\0\7"]))
        elif kind == COOKIE_ACK and not self.up:
            self.up, self.ends_at = True, time.monotonic() + rng.uniform(0.2, 6)
            print("established", flush=True)
        elif kind == DATA:
            self.highest_seen = int.from_bytes(body[:4], "big")
        elif kind == SACK:
            self.next_tsn = (int.from_bytes(body[:4], "big") + 1) % 2**32
        elif kind == HEARTBEAT:
            self.send(chunk(HEARTBEAT_ACK, body))
        elif kind == ABORT:
            self.ends_at = 0

    def misdeed(self):
        draw, noise = rng.random(), rng.randbytes(rng.choice([1, 8, 40, 300]))
        if rng.random() < self.fatal:
            if draw < 0.4:
                return chunk(DATA, struct.pack("!I", near(self.next_tsn)) + rng.randbytes(8) + noise, rng.randrange(16))
            if draw < 0.5:
                return chunk(rng.choice([SHUTDOWN, SACK]), struct.pack("!IIHH", near(self.highest_seen), 0, 0, 0))
            return chunk(rng.choice(OTHER_TYPES), rng.choice([b"", noise]), rng.randrange(256))
        if draw < 0.5:  # whole messages, and fragments that may never be completed
            flags = rng.choice([7] * 30 + [4, 5, 6]) if self.fatal else 7
            return chunk(DATA, struct.pack("!IHHI", near(self.next_tsn), rng.randrange(4), 0, 0) + noise, flags)
        behind = rng.randrange(12)  # gap blocks in any order, of which it goes back on some
        gaps = [rng.randint(0, behind) for _ in range(2 * rng.choice([0, 1, 2, 5, 40]))]
        window = rng.choice([0, 1, 1500, 2**32 - 1])
        head = struct.pack("!IIHH", (self.highest_seen - behind) % 2**32, window, len(gaps) // 2, 0)
        return chunk(SACK, head + struct.pack(f"!{len(gaps)}H", *gaps))

    def misbehave(self):
        chunks = bytearray(b"".join(self.misdeed() for _ in range(rng.choice([1, 1, 2, 4]))))
        if rng.random() < self.fatal:
            chunks[rng.randrange(len(chunks))] = rng.randrange(256)
        self.send(bytes(chunks))


def main():
    udp = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp.bind(("", 9899))
    ports, associations = itertools.count(rng.randrange(10000, 20000)), {}
    for _ in range(100_000):  # a minute or two
        for port in [port for port, each in associations.items() if each.ends_at < time.monotonic()]:
            ended = associations.pop(port)
            if rng.random() < 0.7:
                ended.send(chunk(ABORT, b""))
        if len(associations) < ASSOCIATIONS and rng.random() < 0.05:
            port = next(ports)
            associations[port] = Association(udp, port)
        while select.select([udp], [], [], 0)[0]:
            packet = udp.recv(65536)
            if association := associations.get(int.from_bytes(packet[2:4], "big")):
                for head, body in items(packet[12:]):
                    association.hear(head[0], body)
        if live := [each for each in associations.values() if each.up]:
            rng.choice(live).misbehave()
        time.sleep(0.0005)


if __name__ == "__main__":
    main()
