"""Runs in a guest: the peers of the three servers, on Linux's SCTP.

    clients.py ADDRESS GATEWAY

It obeys `open`, `start`, `stop` and `report` on its input, and answers each with a line of JSON.
"""

import errno
import re
import select
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "exec"))
import links  # noqa: E402

INTERVAL_S = 0.02


class Diameter(links.Diameter):
    def __init__(self, port):
        links.Relay.__init__(self)
        self.client = client = links.DiameterPeer(self, links.Link.dial(port, port + 2000), "client")
        client.send(client.REQUEST, client.CAPABILITIES, bytes(8), client.capabilities)
        assert client.SUCCESS in client.socket.raw.recv(4096)


class Phone(links.Link):
    def on_message(self, message):
        number = int(re.search(rb"Call-ID: (\d+)", message)[1])
        return message.startswith(b"SIP/2.0 200") and self.relay.arrive("back", number)


class Sip(links.Relay):
    """It dials again when its association is closed, as a SIP node does."""

    def __init__(self, port):
        super().__init__()
        self.port, self.phone, self.dials = port, None, 0

    def send_next(self):
        if not self.phone or self.phone.socket.raw not in links.links:
            self.phone and self.phone.socket.close()
            self.phone = None
            try:
                self.phone = Phone(self, links.Link.dial(self.port, self.port + 2000))
            except OSError as error:  # The kernel keeps the port until the last association has closed.
                if error.errno == errno.EADDRINUSE:
                    return
                raise
            self.dials += 1
        try:
            super().send_next()
        except OSError:  # It is shutting down.
            self.sent_at.pop()

    def send(self, number):
        via = f"Via: SIP/2.0/SCTP {links.ADDRESS}:{self.port + 2000};rport;branch=z9hG4bK{number}"
        lines = ["OPTIONS sip:a@a SIP/2.0", via, "From: <sip:b@b>;tag=1", "To: <sip:a@a>", f"Call-ID: {number}"]
        self.phone.socket.send("\r\n".join([*lines, "CSeq: 1 OPTIONS", "Content-Length: 0", "", ""]).encode())

    def report(self):
        return super().report() | {"dials": self.dials}


def main():
    relays, due = {}, None
    links.say(event="booted")
    while True:
        for readable in select.select([*links.links, sys.stdin], [], [], due and max(due - time.monotonic(), 0))[0]:
            if readable is not sys.stdin:
                links.links[readable].on_readable()
            elif (order := sys.stdin.readline().strip()) == "report":
                links.say(event=order, relays={name: relay.report() for name, relay in relays.items()})
            elif order == "open":
                relays = {"stp": links.M3ua(2905), "dra": Diameter(3868), "sip": Sip(5060)}
                for link in list(links.links.values()):  # What the opening has left to be said.
                    while link.socket.readiness(select.POLLIN, 0.2):
                        link.on_readable()
                for relay in relays.values():
                    relay.surprises.clear()
                links.say(event=order)
            else:
                due = time.monotonic() if order == "start" else None
                for relay in relays.values() if due else ():
                    relay.worst_s = 0
                links.say(event=order)
        if due and due <= time.monotonic():
            due = max(due + INTERVAL_S, time.monotonic())
            for relay in relays.values():
                relay.send_next()


main()
