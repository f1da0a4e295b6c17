"""Debian's Kamailio as a proxy, whose successor numbers the links anew."""

import re

import hitless
from lab import PEER, eventually
from soak_kamailio import LIBRARIES
from test_out_of_reach import wrapped

CONFIGURATION = f"""
log_stderror=yes
enable_sctp=1
sctp_children=1
children=1
disable_tcp=yes
auto_aliases=no
listen=sctp:192.0.2.1:%d
mpath="{LIBRARIES}/modules"
loadmodule "sctp.so"
request_route {{ forward(); }}
"""


def request(server_port, client_port, call):
    lines = [f"MESSAGE sip:a@{PEER}:{server_port};transport=sctp SIP/2.0"]
    lines += [f"Via: SIP/2.0/SCTP {PEER}:{client_port};branch=z9hG4bK{call}", "From: <sip:b@b>;tag=1", "To: <sip:a@a>"]
    return "\r\n".join([*lines, f"Call-ID: {call}", "CSeq: 1 MESSAGE", "Content-Length: 0", "", ""]).encode()


def test_the_response_to_a_predecessors_forward_reaches_its_own_client(run, peer, port, tmp_path):
    (tmp_path / "k.cfg").write_text(CONFIGURATION % port)
    script = wrapped(tmp_path, f"exec /usr/sbin/kamailio -DD -E -f {tmp_path}/k.cfg -Y $(mktemp -d -p {tmp_path})")
    peer.listen(port + 1)
    first, clients = run(script, "--finished-by", "answer"), {}
    for count, client_port in enumerate(range(20000, 20004), 1):
        clients[client_port] = peer.connect(port, client_port)
        peer.send(clients[client_port], request(port + 1, client_port, client_port))
        peer.await_messages(count)
    peer.client.shutdown(clients.pop(20000))
    eventually(lambda: peer.of(hitless.Down))
    forwards = peer.of(hitless.Message)[1:]
    first.crash()
    run(script, "--finished-by", "answer")
    peer.await_messages(7)
    for each in forwards:
        peer.send(each.association, b"SIP/2.0 200 OK" + each.payload[each.payload.index(b"\r\n") :])
    peer.await_messages(10)
    calls = {
        client_port: [int(re.search(rb"Call-ID: (\d+)", each)[1]) for each in peer.got(link)]
        for client_port, link in clients.items()
    }
    assert calls == {client_port: [client_port] for client_port in clients}
