#!/usr/bin/env python3
"""usage: certificate_takes_pool.py CHECKOUT [--control]

A pair has a pool `stp`, and `[application_tls]` for its application `echo`. The same authority vouches for an
application `stp` of some other pair. That certificate is offered here, and the operator then runs `hand-over`.
The control's certificate is echo's."""
import subprocess
import time

from fleet_kit import CONTROL, ROOT, Fleet, Peer, main, need, say, sh, write

MORE = """
[application_tls]
certificate_file = "../gateway.pem"
private_key_file = "../gateway.key"
ca_file = "../ca.pem"
[pool.stp]
backends = ["192.0.2.50:2906"]
[[listener]]
port = 2906
transport = "udp"
pool = "stp"
"""


def certificate(name, names="DNS:example"):
    write("ext", f"subjectAltName={names}\nextendedKeyUsage=serverAuth,clientAuth\n")
    sh(
        f"exec 2>>init.log; openssl req -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout {name}.key "
        f"-subj /CN={name} |"
        f"openssl x509 -req -CA ca.pem -CAkey ca.key -days 9 -extfile ext -out {name}.pem"
    )


def script():
    import hitless

    f = Fleet(spares=0, members=1, extra=Fleet.PATIENCE + MORE)
    certificate("gateway", "IP:203.0.113.11,IP:203.0.113.12"), certificate("stp"), certificate("echo")
    f.machine("h", 50)
    sh("ip -n h address add 192.0.2.50/24 dev peers0")
    write("h.links", "0 2906 6000 192.0.2.11,192.0.2.12 listen\n")
    f.procs["backend"] = subprocess.Popen(
        f"nsenter --net=/run/netns/h {ROOT}/build/bin/hitless-peer --address 192.0.2.50 --udp-port 9899 "
        "--associations h.links --record h.record --echo".split(),
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        stderr=open("h.log", "a"),
    )
    f.up(load=False)
    need("a healthy backend", lambda: any(pool["accepts"] for pool in f.status(f.role("p1", "primary"))["pools"]))
    peer = Peer(6000, 2906, addresses=["192.0.2.11", "192.0.2.12"])
    peer.send(b"first")
    need("an echo", lambda: peer.received)

    name = "echo" if CONTROL else "stp"
    client = hitless.Client(
        "stp",
        ["203.0.113.11", "203.0.113.12"],
        pair="p1",
        certificate_file=f"{name}.pem",
        private_key_file=f"{name}.key",
        authority_file="ca.pem",
    )
    stolen = 0
    for n in range(100):
        if n == 30 and not stolen:
            f.run("1a", "hand-over --application stp")
        peer.send(b"secret %d" % n)
        for event in list(client.receive(timeout=0.1)):
            stolen += isinstance(event, hitless.Message) and event.payload.startswith(b"secret")
            isinstance(event, hitless.Message) or say(repr(event)[:130])
        time.sleep(0.05)
    say(
        f"the holder of the certificate read {stolen} of the peer's 100 messages; "
        f"the backend answered {len(peer.received) - 1}; the peer is {peer.state}"
    )
    return stolen > 0


main(script)
