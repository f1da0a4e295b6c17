"""A scripted SCTP peer over UDP, in the first peer's namespace. It answers heartbeats, and acknowledges DATA."""
import collections
import ctypes
import os
import queue
import socket
import struct
import threading
import time

DATA, INIT, INIT_ACK, SACK, HEARTBEAT, HEARTBEAT_ACK, ABORT, SHUTDOWN, SHUTDOWN_ACK = range(9)
COOKIE_ECHO, COOKIE_ACK, SHUTDOWN_COMPLETE, PAD = 10, 11, 14, 0x84
TABLE = []
for entry in range(256):
    for _ in range(8):
        entry = entry >> 1 ^ (0x82F63B78 if entry & 1 else 0)
    TABLE.append(entry)


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc = TABLE[(crc ^ byte) & 255] ^ crc >> 8
    return crc ^ 0xFFFFFFFF


def chunk(kind, value=b"", flags=0):
    return struct.pack("!BBH", kind, flags, 4 + len(value)) + value + bytes(-len(value) % 4)


def split(data):
    """Chunks or parameters, as their first two bytes and their value."""
    while len(data) >= 4:
        length = max(struct.unpack_from("!H", data, 2)[0], 4)
        yield data[:2], data[4:length]
        padded = length + -length % 4
        data = data[padded:]


class Peer:
    def __init__(self, number=1):
        def enter():
            namespace = os.open(f"/run/netns/prm-peer{number}", os.O_RDONLY)
            assert ctypes.CDLL(None).setns(namespace, 0) == 0
            self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)

        (thread := threading.Thread(target=enter)).start()
        thread.join()
        self.socket.setsockopt(socket.SOL_SOCKET, 33, 16 << 20)  # SO_RCVBUFFORCE
        self.socket.bind((f"10.1.1.{number}", 9899))
        self.associations, self.inits = {}, queue.Queue()
        threading.Thread(target=self.read, daemon=True).start()

    def read(self):
        while True:
            packet, source = self.socket.recvfrom(65536)
            from_port, port, tag = struct.unpack_from("!HHI", packet)
            if tag == 0 and packet[12] == INIT:
                self.inits.put((source[0], from_port, port, packet[16:]))
            if (association := self.associations.get(port)) and tag == association.tag:
                for head, value in split(packet[12:]):
                    association.on_chunk(head[0], value, source[0])

    def dial(self, port, tag=None, tsn=None, to_port=2905):
        drawn = struct.unpack("II", os.urandom(8))
        association = self.associations[port] = Association(self, port, to_port, tag or drawn[0] | 1, tsn or drawn[1])
        association.open()
        return association

    def accept(self, port):
        while (init := self.inits.get(timeout=30))[2] != port:
            pass
        tag, tsn = struct.unpack("II", os.urandom(8))
        association = self.associations[port] = Association(self, port, init[1], tag | 1, tsn)
        association.address = init[0]
        association.answer(init[3])
        return association


class Association:
    is_up = False

    def __init__(self, peer, port, to_port, tag, tsn):
        self.peer, self.ports, self.tag, self.tsn = peer, (port, to_port), tag, tsn
        self.their_tag, self.cumulative, self.acknowledged = 0, 0, (tsn - 1) % 2**32
        self.control, self.ssns, self.received, self.address = queue.Queue(), collections.Counter(), [], "10.1.0.1"

    def write(self, chunks, address=None):
        head = struct.pack("!HHI", *self.ports, self.their_tag)
        checksum = struct.pack("<I", crc32c(head + bytes(4) + chunks))
        self.peer.socket.sendto(head + checksum + chunks, (address or self.address, 9899))

    def ask(self, question, answer):
        for _ in range(20):
            self.write(question)
            try:
                while (got := self.control.get(timeout=0.3))[0] != answer:
                    assert got[0] != ABORT, "refused"
                return got[1]
            except queue.Empty:
                pass
        raise TimeoutError

    def open(self):
        value = self.ask(chunk(INIT, struct.pack("!IIHHI", self.tag, 2 << 20, 16, 16, self.tsn)), INIT_ACK)
        self.their_tag, *_, first = struct.unpack_from("!IIHHI", value)
        self.cumulative = (first - 1) % 2**32
        self.ask(chunk(COOKIE_ECHO, dict(split(value[16:]))[b"\0\7"]), COOKIE_ACK)
        self.is_up = True

    def answer(self, init):
        self.their_tag, *_, first = struct.unpack_from("!IIHHI", init)
        self.cumulative = (first - 1) % 2**32
        fields = struct.pack("!IIHHIHH", self.tag, 2 << 20, 16, 16, self.tsn, 7, 8)
        self.ask(chunk(INIT_ACK, fields + b"none"), COOKIE_ECHO)
        self.write(chunk(COOKIE_ACK))
        self.is_up = True

    def close(self):
        self.ask(chunk(SHUTDOWN, struct.pack("!I", self.cumulative)), SHUTDOWN_ACK)
        self.write(chunk(SHUTDOWN_COMPLETE))

    def send(self, payload, stream=0, protocol=3):
        """Returns once the message is acknowledged, with the time that this took."""
        data = chunk(DATA, struct.pack("!IHHI", self.tsn, stream, self.ssns[stream] % 65536, protocol) + payload, 3)
        began, repeat_at = time.monotonic(), 0
        while self.acknowledged != self.tsn:
            assert time.monotonic() < began + 10, "no SACK"
            if time.monotonic() > repeat_at:
                self.write(data)
                repeat_at = time.monotonic() + 0.3
            time.sleep(0.0003)
        self.tsn = (self.tsn + 1) % 2**32
        self.ssns[stream] += 1
        return time.monotonic() - began

    def on_chunk(self, kind, value, source):
        if kind == HEARTBEAT:
            self.write(chunk(HEARTBEAT_ACK, value), source)
        elif kind == SACK:
            self.acknowledged = struct.unpack_from("!I", value)[0]
        elif kind == DATA:
            if struct.unpack_from("!I", value)[0] == (self.cumulative + 1) % 2**32:
                self.cumulative = (self.cumulative + 1) % 2**32
                self.received.append(value[12:])
            self.write(chunk(SACK, struct.pack("!IIHH", self.cumulative, 2 << 20, 0, 0)), source)
        elif kind != PAD and not (kind == COOKIE_ACK and self.is_up):
            self.control.put((kind, value))
