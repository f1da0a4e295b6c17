"""Just enough of M3UA (RFC 4666). Programs under `hitless exec` get this text too."""

import struct

UP, UP_ACK, ACTIVE, ACTIVE_ACK, INACTIVE, INACTIVE_ACK = 0x301, 0x304, 0x401, 0x403, 0x402, 0x404
REGISTER, REGISTERED, DATA, DUNA, DAVA = 0x901, 0x902, 0x101, 0x201, 0x202


def part(tag, value):
    value = struct.pack("!I", value) if isinstance(value, int) else value
    return struct.pack("!HH", tag, 4 + len(value)) + value + bytes(-len(value) % 4)


def parts(body):
    found = {}
    while body:
        tag, size = struct.unpack_from("!HH", body)
        found[tag], body = body[4:size], body[(size + 3) // 4 * 4 :]  # noqa: E203
    return found


def make(what, body=b""):
    return struct.pack("!BxHI", 1, what, 8 + len(body)) + body


def kind(message):
    return int.from_bytes(message[2:4], "big")


def registration(code):
    return part(0x207, part(0x20A, 1) + part(0x20B, code))


def context_in(answer):
    return int.from_bytes(parts(parts(answer[8:])[0x208])[6], "big")


def data(context, source, destination, serial, padding=0):
    user = struct.pack("!IIBxxxI", source, destination, 5, serial) + bytes(padding)
    return make(DATA, part(6, context) + part(0x210, user))


def fields(message):
    """The context, the destination and the serial of a DATA."""
    found = parts(message[8:])
    return (int.from_bytes(found.get(6, b""), "big"), *struct.unpack("!4xI4xI", found[0x210][:16]))


class Asp:
    """An ASP on a kit.End. It registers its point code, and turns active."""

    def __init__(self, end, wait, code, local_port=0, **more):
        self.end, self.wait, self.code, self.link = end, wait, code, end.connect(2905, local_port, **more)
        self.ask(UP, UP_ACK)
        self.context = context_in(self.ask(REGISTER, REGISTERED, registration(code)))
        self.ask(ACTIVE, ACTIVE_ACK, part(6, self.context))

    def got(self, what):
        return [each for each in self.end.got(self.link) if kind(each) == what]

    def ask(self, what, answer, body=b""):
        before = len(self.got(answer))
        self.end.send(self.link, make(what, body), payload_protocol=3)
        return self.wait(lambda: self.got(answer)[before:])[0]

    def data(self, to, serial, padding=0):
        self.end.send(self.link, data(self.context, self.code, to, serial, padding), stream=1, payload_protocol=3)
