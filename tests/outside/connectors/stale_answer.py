#!/usr/bin/env python3
"""An answer to a dead program's Diameter request is given to its replacement, which has reused the hop-by-hop
identifier. No client may get the answer to another's request.

(default)  Two real freeDiameterd relays are started together, behind the proxy. Ten requests wait at a slow server,
           and the first relay's machine dies. In the control the relays start 1.5 s apart, and so count differently.
--exec     A Diameter node under `hitless exec` counts its requests from 1, as RFC 6733 allows. It is restarted while
           one is open. In the control the answer comes before the restart."""

import sys
import time
from pathlib import Path

import kit
from kit import Diameter, avp, hitless

SUCCESS = avp(268, 2001)
RELAY = """Identity = "relay.relay"; Realm = "relay"; No_TCP; No_IPv6; SecPort = 0; ListenOn = "192.0.2.1";
ConnectPeer = "server.server" { ConnectTo = "192.0.2.10"; Port = 1; No_TLS; };
ConnectPeer = "client.client" { ConnectTo = "192.0.2.10"; Port = 2; No_TLS; };
"""


class Node(kit.End):
    """It does the upkeep of its link, and keeps all other messages."""

    def __init__(self, host, name):
        self.host, self.messages, self.is_open = host, [], False
        super().__init__(name=name, react=self.take)

    def take(self, event):
        if not isinstance(event, hitless.Message):
            return
        self.link, message = event.association, Diameter(event.payload)
        self.is_open = True
        if message.command not in (257, 280):
            self.messages.append(message)
        elif message.is_request:
            body = kit.capabilities(self.host) if message.command == 257 else kit.identity(self.host)
            self.write(message.answer(SUCCESS + body))

    def write(self, payload):
        self.send(self.link, payload, payload_protocol=46)

    def dial(self):
        self.link = self.connect(3868)
        self.write(Diameter.make(0x80, 257, 0, 1, 1, kit.capabilities(self.host)))
        kit.wait(lambda: self.is_open)
        return self

    def answer(self, request):
        self.write(request.answer(avp(263, request.avps[263]) + SUCCESS + kit.identity(self.host)))


def behind_the_proxy(site):
    site.pool(3868, 'balance = "together"')
    Path("relay.conf").write_text(RELAY)
    time.sleep(1 - time.time() % 1)
    for node in "qr":
        site.exec(["freeDiameterd", "-c", "relay.conf"], on=node)
        time.sleep(1.5 if kit.CONTROL else 0)
    site.await_backends()
    time.sleep(5)  # Their own dials have failed by then.
    server, client = Node("server.server", "app0").dial(), Node("client.client", "app1").dial()
    time.sleep(1)
    for number in range(100, 111):
        body = avp(263, f"client;subscriber-{number}") + kit.identity(client.host) + avp(283, "server") + avp(258, 4)
        client.write(Diameter.make(0xC0, 272, 4, number, number, body))
        kit.wait(lambda: len(server.messages) > number - 100)
    server.answer(server.messages[0])
    kit.wait(lambda: client.messages)
    site.kill("q")
    kit.wait(lambda: len(server.messages) == 21, must=False)
    assert not client.of(hitless.Down) and not server.of(hitless.Down)
    for request in server.messages[1:]:
        server.answer(request)
    kit.settle(lambda: len(client.messages))
    wrong = [each for each in client.messages if each.avps[263] != b"client;subscriber-%d" % each.hop]
    for each in wrong[:3]:
        print(f"the request about subscriber-{each.hop} got the answer about", each.avps[263].decode())
    print(f"{len(client.messages)} answers to 11 requests, {len(wrong)} of them another's")
    assert wrong or len(client.messages) == 11
    return wrong


PROGRAM = """
ours = sctp(); ours.connect((PEER[0], 3868))
ours.send(bytes.fromhex(os.environ["CER"])); ours.recv(4000)
ours.send(bytes.fromhex(os.environ["REQUEST"]))
while answer := ours.recv(4000):
    if answer[12:16] == bytes([0, 0, 0, 2]): say("got the answer about", answer[28:33].decode())
"""


def under_exec(site):
    def start(subscriber, end):
        opening = Diameter.make(0x80, 257, 0, 1, end, kit.capabilities("mme.client"))
        request = Diameter.make(0xC0, 272, 4, 2, end + 1, avp(263, subscriber) + kit.identity("mme.client"))
        return site.exec(PROGRAM, "--finished-by", "answer", CER=opening.hex(), REQUEST=request.hex())

    site.pair()
    server = Node("server.server", "app0")
    server.listen(3868)
    first = start("alice", 1000)
    kit.wait(lambda: server.messages)
    if kit.CONTROL:
        server.answer(server.messages[0])
        first.says("got the answer")
    first.stop()
    second = start("bobby", 2000)
    kit.wait(lambda: len(server.messages) == 2)
    for request in server.messages[kit.CONTROL :]:  # noqa: E203
        server.answer(request)
    line = next(each for each in second.says("got the answer").log().splitlines() if each.startswith("got"))
    print("the successor asked about bobby, and", line)
    return "bobby" not in line


kit.main(under_exec if "--exec" in sys.argv else behind_the_proxy)
