#!/usr/bin/env python3
"""kamailio_soak.py CHECKOUT SEED SECONDS [--tm] [--none]: Kamailio forwards by UDP to a server that answers late, while
it is restarted and killed, the pair switches over, and clients come and go. They share an address, and half have no
`rport`. No client may get another's response, and each request of one that stays must be answered or listed."""

import collections
import glob
import random
import re
import socket
import sys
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
loadmodule "tm.so"
request_route {{ {"t_relay" if "--tm" in sys.argv else "forward"}(); }}
"""


def call_of(message):
    return int(re.search(rb"Call-ID: (\d+)", message)[1])


def case(site):
    draw, calls, is_over = random.Random(sys.argv[2]), {}, threading.Event()

    def start():
        words = ["kamailio", "-DD", "-E", "-f", "k.cfg", "-Y", tempfile.mkdtemp(dir=Path.cwd())]
        return site.exec(
            words, *([] if "--none" in sys.argv else ["--finished-by", "answer", "--drain-for", "1"])
        ).owns()

    def serve():
        while True:
            request, source = server.recvfrom(4000)
            response = b"SIP/2.0 200 OK\r\n" + request.partition(b"\r\n")[2]
            threading.Timer(random.choice([0, 0.3, 1.5, 4]), server.sendto, [response, source]).start()

    def send():
        while not is_over.wait(0.01):
            number, port = len(calls), random.choice(list(links))
            lines = [
                "MESSAGE sip:a@127.0.0.1:7000 SIP/2.0",
                f"Via: SIP/2.0/SCTP {kit.PEER}:5070;branch=z9hG4bK{number}" + ";rport" * (port % 2),
                f"From: <sip:client{port}@b>;tag=1",
                "To: <sip:a@a>",
                f"Call-ID: {number}",
                "CSeq: 1 MESSAGE",
                "Content-Length: 0\r\n\r\n",
            ]
            calls[number] = port, time.monotonic()
            try:
                peer.send(every[port], "\r\n".join(lines).encode())
            except Exception:
                pass

    site.pair()
    Path("k.cfg").write_text(CONFIGURATION)
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind(("127.0.0.1", 7000))
    threading.Thread(target=serve, daemon=True).start()
    run, peer = start(), kit.End()
    every = {port: peer.connect(5060, port) for port in range(6000, 6006)}
    links, ends, done = dict(every), [], collections.Counter()
    threading.Thread(target=send, daemon=True).start()
    deadline = time.monotonic() + int(sys.argv[3])
    while time.monotonic() < deadline:
        time.sleep(draw.uniform(0.3, 3))
        done[step := draw.choice(["stop", "crash", "kill", "switch", "churn", "churn"])] += 1
        if step == "churn":
            peer.client.shutdown(links.pop(draw.choice(list(links)[2:])))
            port = max(every) + 1
            links[port] = every[port] = peer.connect(5060, port)
        elif step == "switch":
            site.command("switchover", "--force")
            site.await_pair()
        else:
            began = time.monotonic()
            getattr(run, step)()
            run.wait()
            time.sleep(0.2)
            run = start()
            ends.append((began, time.monotonic()))
    is_over.set()
    time.sleep(7)
    got = [(port, call_of(each)) for port, link in every.items() for each in peer.got(link) if each.startswith(b"SIP/")]
    strays = [(port, call) for port, call in got if calls[call][0] != port]
    listed = site.export()
    known = {call for _, call in got} | {call_of(each["payload"]) for each in listed}
    gone = [call for call, (port, _) in calls.items() if port in links and call not in known]
    print(dict(done), f"{len(calls)} requests, {len(got)} responses, {len(strays)} astray, {len(gone)} gone {gone[:9]}")
    print(
        collections.Counter(
            (each["reason"], each["payload"][:3], calls[call_of(each["payload"])][0] % 2) for each in listed
        )
    )
    ended = [link for link in links.values() if peer.of(kit.hitless.Down, link)]
    print("Ended unasked:", len(ended))
    return strays or gone or ended


kit.main(case)
