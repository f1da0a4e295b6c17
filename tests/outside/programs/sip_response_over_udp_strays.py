#!/usr/bin/env python3
"""Kamailio is a stateless proxy, with the options of packaging/kamailio.conf. Three SCTP clients send requests, which
it forwards over UDP to a server that answers after 1.5 s. A fourth client has come and gone before them. Kamailio is
restarted with SIGTERM, on the same machine. No client may get another's response. The control has no restart."""

import glob
import re
import socket
import tempfile
import threading
import time
from pathlib import Path

import kit

CONFIGURATION = f"""
log_stderror=yes
debug=0
enable_sctp=1
sctp_children=2
children=1
disable_tcp=yes
auto_aliases=no
listen=sctp:192.0.2.1:5060
listen=udp:127.0.0.1:5060
mpath="{glob.glob('/usr/lib/*/kamailio/modules')[0]}"
loadmodule "sctp.so"
request_route {{ forward(); }}
"""


def case(site):
    def start():
        words = ["kamailio", "-DD", "-E", "-f", "k.cfg", "-Y", tempfile.mkdtemp(dir=Path.cwd())]
        return site.exec(words, "--finished-by", "answer").owns()

    def serve():
        while True:
            request, source = server.recvfrom(4000)
            response = b"SIP/2.0 200 OK\r\n" + request.partition(b"\r\n")[2]
            threading.Timer(1.5, server.sendto, [response, source]).start()

    def send():
        for number in range(600):
            lines = [
                "MESSAGE sip:a@127.0.0.1:7000 SIP/2.0",
                f"Via: SIP/2.0/SCTP {kit.PEER}:{6000 + number % 3};branch=z9hG4bK{number}",
                f"From: <sip:client{number % 3}@b>;tag=1",
                "To: <sip:a@a>",
                f"Call-ID: {number}",
                "CSeq: 1 MESSAGE",
                "Content-Length: 0\r\n\r\n",
            ]
            peer.send(links[number % 3], "\r\n".join(lines).encode())
            time.sleep(0.015)

    site.pair()
    Path("k.cfg").write_text(CONFIGURATION)
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind(("127.0.0.1", 7000))
    threading.Thread(target=serve, daemon=True).start()
    first, peer = start(), kit.End()
    earlier = peer.connect(5060, 6009)
    time.sleep(0.3)
    peer.client.shutdown(earlier)
    time.sleep(0.3)
    links = [(peer.connect(5060, 6000 + each), time.sleep(0.2))[0] for each in range(3)]
    (sender := threading.Thread(target=send)).start()
    time.sleep(2)
    if not kit.CONTROL:
        first.stop()
        start()
    sender.join()
    time.sleep(3)
    got = [(client, each) for client, link in enumerate(links) for each in peer.got(link)]
    strays = [each for client, each in got if int(re.search(rb"Call-ID: (\d+)", each)[1]) % 3 != client]
    print(f"600 requests, {len(got)} responses, {len(strays)} of them to another client")
    assert len(got) > 300
    return strays


kit.main(case)
