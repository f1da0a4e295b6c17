"""Runs in the guest: the signaling points around each relay, on Linux's SCTP.

    links.py ADDRESS GATEWAY PROTOCOL:PORT...

It obeys `start`, `stop` and `report` on its input, and answers each with a line of JSON. Between the first two, numbered
messages cross every relay.
"""

import json
import select
import socket
import struct
import sys
import time

import sockets

INTERVAL_S = 0.01
ADDRESS, GATEWAY = sys.argv[1:3]


class Link:
    """An association. Whatever it brings that `on_message` does not expect is a surprise."""

    def __init__(self, relay, ours):
        self.relay, self.socket = relay, ours
        links[ours.raw] = self

    @staticmethod
    def dial(port, local_port):
        while True:
            ours = sockets.Socket(events=["association", "shutdown"])
            ours.raw.bind((ADDRESS, local_port))
            if ours.raw.connect_ex((GATEWAY, port)) == 0:
                ours.receive()
                return ours
            ours.close()
            time.sleep(0.05)

    def on_readable(self):
        try:
            message, _, flags, _ = self.socket.raw.recvmsg(4096)
        except OSError:
            message, flags = b"", 0
        if not message:
            del links[self.socket.raw]
        if not message or flags & sockets.NOTIFICATION or not self.on_message(message):
            self.relay.surprises.append(message.hex() or "an association has ended")


class Relay:
    def __init__(self):
        self.sent_at, self.arrivals, self.surprises, self.worst_s = [], {"there": [], "back": []}, [], 0
        self.marked_repeats = 0

    def send_next(self):
        self.sent_at.append(time.monotonic())
        self.send(len(self.sent_at) - 1)

    def arrive(self, way, number):
        self.arrivals[way].append(number)
        self.worst_s = max(self.worst_s, time.monotonic() - self.sent_at[number])
        return True

    def report(self):
        surprises = self.surprises[:3]  # One is a failure. With hundreds, the console has hung on the long line.
        counts = {"sent": len(self.sent_at), "marked_repeats": self.marked_repeats}
        return {**counts, "surprises": surprises, "worst_s": self.worst_s, **self.arrivals}


class Asp(Link):
    UP, ACTIVE, INACTIVE, DATA = 0x0301, 0x0401, 0x0402, 0x0101
    PROTOCOL_DATA = struct.pack("!HH", 0x0210, 20)  # The tag, and the length with a label and a number.
    ACKS = {UP: 0x0304, ACTIVE: 0x0403, INACTIVE: 0x0404}

    def __init__(self, relay, port, local_port, point_code, way):
        super().__init__(relay, self.dial(port, local_port))
        self.point_code, self.way = point_code, way  # The point code is also the routing context.
        self.ask(self.UP)

    def send(self, kind, more=b""):
        body = (b"" if kind == self.UP else struct.pack("!HHI", 0x0006, 8, self.point_code)) + more
        self.socket.send(struct.pack("!BxHI", 1, kind, 8 + len(body)) + body, stream=kind == self.DATA, protocol=3)

    def ask(self, kind):
        self.send(kind)
        while struct.unpack_from("!H", self.socket.raw.recv(4096), 2)[0] != self.ACKS[kind]:
            pass

    def transfer(self, to, number):
        self.send(self.DATA, self.PROTOCOL_DATA + struct.pack("!IIBxxBI", self.point_code, to, 5, number % 16, number))

    def on_message(self, message):
        is_data = struct.unpack_from("!H", message, 2)[0] == self.DATA
        number = is_data and struct.unpack_from("!I", message, message.index(self.PROTOCOL_DATA) + 16)[0]
        return is_data and self.way and self.relay.arrive(self.way, number)


class M3ua(Relay):
    """The second point has a spare ASP that has gone inactive. If it became active again, it would get the traffic."""

    def __init__(self, port):
        super().__init__()
        self.left = Asp(self, port, port + 1000, 1, "back")
        self.right = Asp(self, port, port + 2000, 2, "there")
        spare = Asp(self, port, port + 3000, 2, None)
        spare.ask(Asp.ACTIVE)
        spare.ask(Asp.INACTIVE)
        self.left.ask(Asp.ACTIVE)
        self.right.ask(Asp.ACTIVE)

    def send(self, number):
        self.left.transfer(2, number)
        self.right.transfer(1, number)


def avp(code, value):
    value = struct.pack("!I", value) if isinstance(value, int) else value
    return struct.pack("!II", code, 0x40 << 24 | 8 + len(value)) + value + bytes(-len(value) % 4)


class DiameterPeer(Link):
    CAPABILITIES, WATCHDOG, ACCOUNTING, REQUEST, PROXIABLE, REPEATED = 257, 280, 271, 0x80, 0x40, 0x10
    SUCCESS = avp(268, 2001)

    def __init__(self, relay, ours, name):
        super().__init__(relay, ours)
        self.origin = avp(264, f"{name}.{name}".encode()) + avp(296, name.encode())
        self.capabilities = self.origin + avp(257, b"\0\1" + socket.inet_aton(ADDRESS))
        self.capabilities += avp(266, 0) + avp(269, b"links") + avp(259, 3)

    def send(self, flags, command, identifiers, body):
        header = struct.pack("!III", 1 << 24 | 20 + len(body), flags << 24 | command, 3 * (command == self.ACCOUNTING))
        self.socket.send(header + identifiers + body, protocol=46)

    def on_message(self, message):
        command, is_request = int.from_bytes(message[5:8], "big"), message[4] & self.REQUEST
        if is_request and command in (self.WATCHDOG, self.ACCOUNTING):
            self.send(message[4] & self.PROXIABLE, command, message[12:20], self.SUCCESS + self.origin)
        if command == self.ACCOUNTING and (is_request or self.SUCCESS in message):
            (number,) = struct.unpack_from("!I", message, 16)
            if is_request and message[4] & self.REPEATED and number in self.relay.arrivals["there"]:
                self.relay.marked_repeats += 1
                return True
            return self.relay.arrive("there" if is_request else "back", number)
        return is_request and command == self.WATCHDOG


class Diameter(Relay):
    """The client connects to the relay, and the relay to the server."""

    def __init__(self, port):
        super().__init__()
        door = sockets.Socket(events=["association", "shutdown"])
        door.listen(ADDRESS, port + 1000)
        self.doors = [door]
        self.port = port

    def open(self):
        server = DiameterPeer(self, self.doors[0].accept(), "server")
        server.socket.receive()
        request = server.socket.raw.recv(4096)
        server.send(0, server.CAPABILITIES, request[12:20], server.SUCCESS + server.capabilities)
        self.client = client = DiameterPeer(self, Link.dial(self.port, self.port + 2000), "client")
        client.send(client.REQUEST, client.CAPABILITIES, bytes(8), client.capabilities)
        assert client.SUCCESS in client.socket.raw.recv(4096)

    def send(self, number):
        client = self.client
        body = avp(263, b"client.client;%d" % number) + client.origin + avp(283, b"server")
        client.send(client.REQUEST | client.PROXIABLE, client.ACCOUNTING, struct.pack("!II", number, number), body)


def say(**fields):
    print(json.dumps(fields), flush=True)


def main(wanted):
    relays = {name: Diameter(int(name.split(":")[1])) for name in wanted if name.startswith("diameter")}
    say(event="listening")
    for relay in relays.values():
        relay.open()
    relays |= {name: M3ua(int(name.split(":")[1])) for name in wanted if name.startswith("m3ua")}
    for link in links.values():  # What the opening has left to be said.
        while link.socket.readiness(select.POLLIN, 0.01):
            link.socket.raw.recv(4096)
    say(event="ready")

    due = None
    while True:
        for readable in select.select([*links, sys.stdin], [], [], due and max(due - time.monotonic(), 0))[0]:
            if readable is not sys.stdin:
                links[readable].on_readable()
            elif (order := sys.stdin.readline().strip()) == "report":
                for relay in relays.values():
                    if any(door.readiness(select.POLLIN) for door in getattr(relay, "doors", ())):
                        relay.surprises.append("the relay has connected again")
                say(event=order, relays={name: relay.report() for name, relay in relays.items()})
            else:
                due = time.monotonic() if order == "start" else None
                for relay in relays.values() if order == "start" else ():
                    relay.worst_s = 0
                say(event=order)
        if due and due <= time.monotonic():
            due = max(due + INTERVAL_S, time.monotonic())
            for relay in relays.values():
                relay.send_next()


links = {}
if __name__ == "__main__":
    main(sys.argv[3:])
